#include "wallet/sync/packed_details.h"

#include "base/check.h"
#include "ledger/seal_file.h"

namespace pledger::wallet {

Result<PackedDetails> PackedDetails::read(const ledger::SealHeader& header, size_t rows,
                                          ByteView file, std::shared_ptr<const Bytes> owner) {
  const auto content = ledger::checked_content(header, ledger::Part::detail, file);
  if (!content) return fail("damaged", "the file does not match its hash");
  Decoder decoder(*content);
  const size_t bytes = rows * ledger::row_size<ledger::DetailRow>(header.format);
  if (uint32_t count = 0; !decoder.read(count) || count != rows || decoder.rest().size() < bytes) {
    return fail("bad_seal", "its files differ in length");
  }
  return PackedDetails(std::move(owner), decoder.rest().first(bytes), header.format);
}

ledger::DetailRow PackedDetails::at(size_t row) const {
  const size_t bytes = ledger::row_size<ledger::DetailRow>(format_);
  PLEDGER_CHECK(row < rows_.size() / bytes);
  Decoder decoder(rows_.subspan(row * bytes, bytes));
  ledger::DetailRow decoded;
  PLEDGER_CHECK(read_unmarked(decoder, format_, decoded));  // Any bytes are a row.
  return decoded;
}

}  // namespace pledger::wallet
