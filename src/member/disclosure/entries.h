// What receipts and statements share.
#pragma once

#include "contracts/pool/rules/reader.h"
#include "document/files.h"

namespace pledger::disclosure {

document::Json decision_json(const pool::Decision& decision, const notes::Registry& registry);

pool::Decision decision_in(document::Reader& in, const notes::Registry& registry);
// An entry has `details` only if its request has any.
void add_details(document::Json& entry, ByteView details);
Bytes details_of_entry(document::Reader& in);
// Release 0.5 writes what a payback passes over as the ledger has it, in the loan's id.
void respell_old_details(document::Json& entry);
// A payment to a bank has its id as `payment`, which its acceptance has as `ref`.
void add_payment_id(document::Json& entry, ledger::Position position, std::optional<uint8_t> index);
// The index in an entry's `payment`, if it has one.
std::optional<uint8_t> index_in(const document::Json& entry);
notes::MemberId member_in(document::Reader& in, const std::string& key,
                          const notes::Registry& registry);

}  // namespace pledger::disclosure
