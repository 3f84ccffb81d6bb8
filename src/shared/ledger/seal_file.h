// The layout of one file of a seal: its format, the header if it is the scan file, a list behind
// its count, and whatever follows the list. The hash takes the count last, so that a file can be
// hashed while its list still grows. From format 3 it takes a detail row as the row's own hash and
// its contract, since a validator has that hash already.
#pragma once

#include "crypto/hash.h"
#include "ledger/seal.h"

namespace pledger::ledger {

// Where the part's content starts.
size_t preamble_size(Format format, Part part);
// What follows the preamble, if it is what the header's hash of this part covers.
std::optional<ByteView> checked_content(const SealHeader& header, Part part, ByteView file);

// Checks the file, and lets `read` take the part's content from a decoder.
template <class Content, class Read>
Result<Content> read_part(const SealHeader& header, Part part, ByteView file, Read read) {
  const auto fault = [&](const char* code, const char* what) {
    return fail(code, "a file of seal " + std::to_string(header.number) + what);
  };
  const auto bytes = checked_content(header, part, file);
  if (!bytes) return fault("damaged", " does not match its hash");
  Content content;
  Decoder decoder(*bytes);
  if (!read(decoder, content) || !decoder.rest().empty()) {
    return fault("malformed", " is not in its format");
  }
  return content;
}

class SealFileWriter {
 public:
  // It makes room for `expected_bytes` of content.
  SealFileWriter(Format format, Part part, size_t expected_bytes = 0);

  void add_row(const ScanRow& row);
  void add_row(const DetailRow& row, const std::optional<RowHash>& known_hash = {});

  // One item of the list, whole or field by field.
  template <class... Fields>
  void add(const Fields&... fields) {
    append(fields...);
    ++count_;
  }

  // Ends the list with `rest`, and puts the file's hash in `header`. A scan file still needs
  // `write_header`.
  template <class... Rest>
  Bytes finish(SealHeader& header, const Rest&... rest) && {
    if constexpr (sizeof...(rest) > 0) append(rest...);
    return close(header);
  }

 private:
  template <class... Values>
  void append(const Values&... values) {
    const size_t start = file_.size();
    append_encoded(file_, values...);
    hasher_(file_.data() + start, file_.size() - start);
  }
  template <class Row>
  ByteView append_row(const Row& row);
  Bytes close(SealHeader& header);

  Format format_;
  Part part_;
  Bytes file_;
  uint32_t count_ = 0;
  crypto::Hasher hasher_;
};

// These end a file with what follows its rows.
Bytes finish_scan(SealFileWriter writer, SealHeader& header,
                  const std::vector<FieldChange>& changes, const std::vector<ActNotice>& acts,
                  const RunningSums& running_sums);
Bytes finish_detail(SealFileWriter writer, SealHeader& header,
                    const std::optional<PublicState>& state_before);

}  // namespace pledger::ledger
