#include "relay/passed_details.h"

#include "fanout/seal_replies.h"

namespace pledger::relay {
namespace {

constexpr size_t kMostPassedBytes = 256 << 20;
constexpr size_t kMostPassedSeals = 4096;

}  // namespace

void PassedDetails::learn_headers(std::span<const ByteView> scans) {
  for (const ByteView scan : scans) {
    const ledger::SealHeader header = ledger::read_header(scan).value();
    if (headers_.insert_or_assign(header.number, header).second)
      headers_by_age_.push_back(header.number);
  }
  for (; headers_.size() > kMostPassedSeals; headers_by_age_.pop_front())
    headers_.erase(headers_by_age_.front());
}

void PassedDetails::keep(ledger::SealNumber first, std::span<const ByteView> files) {
  ledger::SealNumber seal = first;
  for (const ByteView file : files) {
    Bytes framed;
    protocol::append_feed_file(framed, file);
    File& kept = files_[seal];
    if (kept.framed) {
      bytes_ -= kept.framed->size();
    } else {
      files_by_age_.push_back(seal);
    }
    bytes_ += framed.size();
    kept = {net::share(std::move(framed))};
    ++seal;
  }
  for (; bytes_ > kMostPassedBytes || files_.size() > kMostPassedSeals; files_by_age_.pop_front())
    bytes_ -= files_.extract(files_by_age_.front()).mapped().framed->size();
}

std::optional<net::HttpReply> PassedDetails::reply_to(const protocol::FeedRange& range) {
  if (range.part != ledger::Part::detail) return std::nullopt;
  std::vector<net::SharedBytes> body;
  for (size_t bytes = 0; body.size() < range.count && bytes <= protocol::kMaxFeedBytes;) {
    net::SharedBytes file = checked_file(range.first + body.size());
    if (!file) break;
    bytes += body.emplace_back(std::move(file))->size();
  }
  if (body.empty()) return std::nullopt;
  const bool is_complete = body.size() == range.count;
  return fanout::seals_reply(std::move(body), is_complete, "");
}

void PassedDetails::forget() {
  headers_.clear();
  headers_by_age_.clear();
  files_.clear();
  files_by_age_.clear();
  bytes_ = 0;
}

net::SharedBytes PassedDetails::checked_file(ledger::SealNumber seal) {
  const auto found = files_.find(seal);
  if (found == files_.end()) return nullptr;
  File& file = found->second;
  if (!file.is_checked) {
    const auto learnt = headers_.find(seal);
    const auto header = learnt != headers_.end() ? learnt->second : recent_.header_of(seal);
    const ByteView content = protocol::split_feed_files(*file.framed).value().front();
    file.is_checked = header && ledger::checked_content(*header, ledger::Part::detail, content);
  }
  return file.is_checked ? file.framed : nullptr;
}

}  // namespace pledger::relay
