// An act is the governors' signed change to the ledger. The genesis is act 0.
#pragma once

#include "crypto/signature.h"
#include "ledger/fields.h"
#include "ledger/transaction.h"

namespace pledger::ledger {

// The ledger's own fields belong to this id, which no transaction can name.
inline constexpr ContractId kSystem{};
inline constexpr const char* kGovernorsField = "governors";  // Items: crypto::SignerKey.
inline constexpr const char* kContractsField = "contracts";  // Items: deployed ContractIds.
inline constexpr const char* kActsField = "acts";      // Item: encoded sequence. Value: RecordId.
inline constexpr const char* kFormatField = "format";  // The Format's byte. Format 1 has none.

inline constexpr size_t kMaxActBytes = 512 << 10;  // The genesis may be larger.

// Queries that the governors run on a contract's fields.
struct Script {
  ContractId contract;
  Transcript transcript;
  bool operator==(const Script&) const = default;
};

using Step = std::variant<Script, Transaction>;

// What governors sign. The steps run in order, all or nothing. Each transaction takes a position,
// and then the act takes one. The signatures vouch for its transactions' anchors, which are not
// checked, so collecting them may take days.
struct Motion {
  // No two acts have the same. In format 1 they count up, and from format 2 they come in any order.
  uint64_t sequence = 0;
  std::string title;
  std::vector<Step> steps;
  // From format 2: what the steps were made from. The ledger does not read it, but puts it in the
  // scan file, so that a wallet can make the motion again and compare ids.
  Bytes proposal;
  Format format = kCurrentFormat;         // Its transactions have this format too.
  uint64_t expires_unix_ms = UINT64_MAX;  // From format 2: the last time at which it may commit.
  bool operator==(const Motion&) const = default;

  static void layout(auto& self, Format format, auto&& fields) {
    fields(self.sequence, self.title, self.steps);
    if (format != Format::v1) fields(self.proposal, self.expires_unix_ms);
  }
};

struct Endorsement {
  crypto::SignerKey governor;
  crypto::Signature signature;
  bool operator==(const Endorsement&) const = default;
};

struct Act {
  Motion motion;
  std::vector<Endorsement> endorsements;
  bool operator==(const Act&) const = default;
};

// The format of the records that a ledger with these sealed fields takes. It only ever rises. The
// seal that raises it is the last of the old format, and its root is the first valid one of the
// new.
Format format_of(const Fields& fields);

inline bool is_majority(size_t signers, size_t governors) { return 2 * signers > governors; }

RecordId id_of(const LedgerId& ledger, const Motion& motion);
Endorsement endorse(const LedgerId& ledger, const Motion& motion, const crypto::Signer& governor);

}  // namespace pledger::ledger
