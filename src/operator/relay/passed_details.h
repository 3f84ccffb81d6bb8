#pragma once

#include <deque>
#include <map>

#include "fanout/recent_seals.h"
#include "ledger/seal_file.h"

namespace pledger::relay {

// The old detail files that the relay has passed on lately. Banks that fell behind together would
// otherwise each bring the whole feed over its link, and so never catch up.
//
// A file is checked against its header when it is wanted again, so one validator's false file is
// never served twice, and a lone reader costs no hashing.
class PassedDetails {
 public:
  explicit PassedDetails(const fanout::RecentSeals& recent) : recent_(recent) {}

  // A certificate or two validators must have vouched for the last of these scan files.
  void learn_headers(std::span<const ByteView> scans);
  void keep(ledger::SealNumber first, std::span<const ByteView> files);
  // As much of the range as is kept from its start. None if that is nothing.
  std::optional<net::HttpReply> reply_to(const protocol::FeedRange& range);
  void forget();

 private:
  struct File {
    net::SharedBytes framed;
    bool is_checked = false;
  };

  net::SharedBytes checked_file(ledger::SealNumber seal);

  const fanout::RecentSeals& recent_;
  std::map<ledger::SealNumber, ledger::SealHeader> headers_;
  std::deque<ledger::SealNumber> headers_by_age_;
  std::map<ledger::SealNumber, File> files_;
  std::deque<ledger::SealNumber> files_by_age_;
  size_t bytes_ = 0;
};

}  // namespace pledger::relay
