// Where an audit's seals come from: whole copies, which must agree, or else shards.
#pragma once

#include <deque>
#include <functional>

#include "store/archive.h"
#include "store/coded/coded_folders.h"

namespace pledger::audit {

// One validator's data, which is only read.
struct Copy {
  std::string name;
  store::FileSystem* disk = nullptr;
};

// Gives at least one seal from this one on, out of a running validator's feed.
using FetchSeals = std::function<Result<std::vector<ledger::SealFiles>>(ledger::SealNumber)>;

class Sources {
 public:
  // `fetch` may be empty. It is used for coded seals of which the copies have too few shards.
  static Result<Sources> open(std::span<const Copy> copies, FetchSeals fetch);

  const std::vector<ledger::SealNumber>& lengths() const { return lengths_; }
  // Quickest in rising order.
  Result<ledger::SealFiles> read(ledger::SealNumber number);
  // Only of a seal that this copy has whole.
  Result<ledger::SealHeader> header_in(size_t copy, ledger::SealNumber number) const {
    return archives_.at(copy)->read(number, ledger::Part::scan).and_then(ledger::read_header);
  }

 private:
  Sources(std::span<const Copy> copies, FetchSeals fetch);
  // None if that copy has dropped the seal.
  Result<std::optional<ledger::SealFiles>> read_whole(size_t copy, ledger::SealNumber number);
  Result<ledger::SealFiles> read_coded(ledger::SealNumber number);

  std::vector<Copy> copies_;
  std::vector<std::unique_ptr<store::Archive>> archives_;
  std::vector<ledger::SealNumber> lengths_;
  store::CodedFolders shards_;
  FetchSeals fetch_;
  ledger::SealNumber first_decoded_ = 0;
  std::vector<ledger::SealFiles> decoded_;
};

}  // namespace pledger::audit
