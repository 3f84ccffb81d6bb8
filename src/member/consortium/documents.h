// The files that members pass to one another, as JSON that a person can read before agreeing.
// Each names its kind and version, as in {"format": "pledger-proposal/1", ...}.
#pragma once

#include "consortium/founding.h"
#include "consortium/json.h"
#include "consortium/total.h"

namespace pledger::consortium {

// A bank's opening, for a genesis or a raise.
struct OpeningFile {
  ledger::Transaction transaction;
};

struct Signature {
  std::string bank;  // For the reader only. The key is what counts.
  ledger::Endorsement endorsement;
};

Json to_document(const Enrolment& enrolment);
Json to_document(const Founding& founding);
Json to_document(const NewKey& change);  // Without its consent.
Json to_document(const OpeningFile& opening);
Json to_document(const Proposal& proposal);
Json to_document(const Signature& signature);
Json to_document(const Share& share);

// Each fails with `bad_document`.
Result<Enrolment> read_enrolment(const Json& document);
Result<Founding> read_founding(const Json& document);
Result<NewKey> read_new_key(const Json& document);
Result<OpeningFile> read_opening(const Json& document);
Result<Proposal> read_proposal(const Json& document);
Result<Signature> read_signature(const Json& document);
Result<Share> read_share(const Json& document);

// A proposal's "action" and that action's own fields.
Result<Measure> read_measure(const Json& object);

}  // namespace pledger::consortium
