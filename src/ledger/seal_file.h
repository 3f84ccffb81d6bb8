// The layout of one file of a seal: a version, the header if it is the scan file, a list behind
// its count, and whatever follows the list. The hash takes the count last, so that a file can be
// hashed while its list still grows.
#pragma once

#include "crypto/hash.h"
#include "ledger/seal.h"

namespace pledger::ledger {

inline constexpr uint8_t kSealVersion = 1;

// Where the part's content starts.
size_t preamble_size(Part part);
// What follows the preamble, if it is what the header's hash of this part covers.
std::optional<ByteView> checked_content(const SealHeader& header, Part part, ByteView file);

class SealFileWriter {
 public:
  explicit SealFileWriter(Part part, size_t expected_bytes = 0);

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
  Bytes close(SealHeader& header);

  Part part_;
  Bytes file_;
  uint32_t count_ = 0;
  crypto::Hasher hasher_;
};

}  // namespace pledger::ledger
