#include "fanout/recent_seals.h"

#include <absl/container/flat_hash_map.h>

#include <random>

#include "base/check.h"
#include "crypto/random.h"
#include "fanout/seal_replies.h"
#include "ledger/summary.h"
#include "protocol/feed_signature.h"

namespace pledger::fanout {
namespace {

using ledger::Part;

// A wallet that has just left a lost relay is this far behind, and its clerks are waiting.
constexpr size_t kNewestSeals = 8;
constexpr Duration kHold = std::chrono::milliseconds(protocol::kFeedHoldMs);
constexpr Duration kExpiryGap = std::chrono::milliseconds(20);
// A few milliseconds of work for a thread.
constexpr size_t kLongestRun = 64;

net::SharedBytes framed(const protocol::FeedRange& kind, ByteView file) {
  Bytes body;
  append_file(body, kind, file);
  return net::share(std::move(body));
}

// A summary's file ends with its outlines, so replies share those, and differ only in this.
net::SharedBytes summary_head(const Bytes& framed_header, const ledger::Cover& cover,
                              uint32_t outlines, size_t outline_bytes) {
  Bytes head = framed_header;
  append_encoded(head, cover, outlines);
  const auto size = static_cast<uint32_t>(head.size() - sizeof(uint32_t) + outline_bytes);
  std::ranges::copy(encode(size), head.begin());
  return net::share(std::move(head));
}

}  // namespace

RecentSeals::RecentSeals(Loop& loop, const Options& options, ReplyPacer& pacer, ServeOld serve_old)
    : loop_(loop),
      options_(options),
      pacer_(pacer),
      serve_old_(std::move(serve_old)),
      expiry_(loop, [this] { expire_held(); }) {}

void RecentSeals::reset(ledger::SealNumber last) {
  last_ = last;
  seals_.clear();
  scan_bytes_ = detail_bytes_ = 0;
  details_from_ = last + 1;
  answer_held();
}

void RecentSeals::set_state(State state, size_t most_waiting) {
  most_waiting_ = most_waiting;
  if (std::exchange(state_, state) != state) answer_held();
  for (; held_.size() > most_waiting_; held_.pop_back())
    held_.back().reader.respond(pacer_.busy_reply());
}

void RecentSeals::add(ledger::SealNumber number, ByteView scan, std::optional<ByteView> detail,
                      std::string signature, ByteView certificate) {
  PLEDGER_CHECK(number == ++last_);  // `seals_` is indexed by number.
  const Seal& added = seals_.emplace_back(
      Seal{framed({.is_header_only = true}, scan), framed({}, scan), nullptr, std::move(signature),
           certificate.empty() ? nullptr : framed({}, certificate)});
  scan_bytes_ += added.scan->size();
  pacer_.readers_behind().note_file(Part::scan, scan.size(), loop_.now());
  if (options_.makes_summaries) summarise_newest(scan);
  if (detail) return add_detail(number, *detail);
  drop_oldest();
  answer_held();
}

void RecentSeals::add_detail(ledger::SealNumber number, ByteView detail) {
  pacer_.readers_behind().note_file(Part::detail, detail.size(), loop_.now());
  if (number < details_from_) return;
  Seal& seal = seal_at(number);
  PLEDGER_CHECK(!seal.detail);
  seal.detail = framed({}, detail);
  detail_bytes_ += seal.detail->size();
  drop_oldest();
  answer_held();
}

void RecentSeals::drop_oldest() {
  const auto drop_detail = [this] {
    const net::SharedBytes detail = std::exchange(seal_at(details_from_++).detail, nullptr);
    if (detail) detail_bytes_ -= detail->size();
  };
  while (detail_bytes_ > options_.most_bytes && details_from_ < last_) drop_detail();
  while (seals_.size() > options_.most_seals ||
         (scan_bytes_ > options_.most_bytes / 2 && seals_.size() > 1)) {
    if (details_from_ + seals_.size() == last_ + 1) drop_detail();
    scan_bytes_ -= seals_.front().scan->size();
    seals_.pop_front();
  }
}

void RecentSeals::summarise_newest(ByteView scan_file) {
  const ledger::SealHeader header = ledger::read_header(scan_file).value();
  Seal& seal = seals_.back();
  seal.end = header.end;
  if (header.format < ledger::Format::v3) return;
  const auto scan = read_packed_scan(header, scan_file, nullptr);
  // A seal with no rows may hold a recovery's gap, which only the seal before it shows.
  if (!scan || (seals_.size() == 1 && scan->rows.size() == 0)) return;
  ledger::Summary summary = summary_of(
      header, *scan, seals_.size() > 1 ? seal_at(last_ - 1).end : header.end - scan->rows.size());
  seal.outline = net::share(encode(summary.outlines.front()));
  seal.cover = std::move(summary.cover);
  seal.summary_head = summary_head(*seal.header, seal.cover, 1, seal.outline->size());
}

const RecentSeals::Seal& RecentSeals::seal_at(ledger::SealNumber number) const {
  return seals_.at(seals_.size() - 1 - (last_ - number));
}

std::optional<ledger::SealHeader> RecentSeals::header_of(ledger::SealNumber number) const {
  if (number > last_ || !is_in_memory({number})) return std::nullopt;
  const auto files = protocol::split_feed_files(*seal_at(number).header).value();
  return ledger::read_header(files.front()).value();
}

bool RecentSeals::is_in_memory(const protocol::FeedRange& range) const {
  return range.first + seals_.size() > last_ && range.part != Part::evidence &&
         (range.part != Part::detail || range.first >= details_from_) &&
         (!range.is_summary || seal_at(range.first).outline);
}

bool RecentSeals::must_wait(const protocol::FeedRange& range) const {
  if (range.first > last_) return state_ == State::live;
  return state_ != State::closed && range.part == Part::detail && is_in_memory(range) &&
         !seal_at(range.first).detail;
}

void RecentSeals::get(const protocol::FeedRange& range, Reader reader) {
  read_at_ = loop_.now();
  // Polls that are held take nothing of the link yet, so they keep out only other polls.
  const size_t waiting = pacer_.waiting() + (range.first > last_ ? held_.size() : 0);
  if (state_ != State::closed && waiting >= most_waiting_)
    return reader.respond(pacer_.busy_reply());
  if (!must_wait(range)) return answer(range, std::move(reader));
  held_.push_back({range, std::move(reader), loop_.now() + kHold});
  expiry_.ring_by(held_.back().until);
}

void RecentSeals::answer(const protocol::FeedRange& range, Reader reader) {
  if (state_ == State::closed) return reader.respond(ask_another("this server is starting"));
  if (range.first > last_) return reader.respond(ask_another("this server reaches no quorum"));
  const bool is_new = range.first + kNewestSeals > last_;
  if (!is_new && !range.is_header_only && !range.is_summary)
    pacer_.readers_behind().note_reader(range.part, reader.name, loop_.now());
  if (!is_in_memory(range)) return serve_old_(range, std::move(reader));
  // A header is tiny, and a whole relay waits for it.
  if (range.is_header_only) return reader.respond(from_memory(range));
  using enum ReplyPacer::Age;
  const auto if_new = range.part == Part::scan ? newest : newest_details;
  pacer_.offer(is_new ? if_new : older, from_memory(range), std::move(reader));
}

// In a fresh order each time: a wallet that was always last would name recognisably older roots.
void RecentSeals::answer_held() {
  std::vector<Poll> due;
  for (Poll& poll : std::exchange(held_, {})) {
    if (poll.reader.has_left()) continue;
    must_wait(poll.range) ? held_.push_back(std::move(poll)) : due.push_back(std::move(poll));
  }
  if (due.size() > 1) shuffle_in_runs(due);
  for (Poll& poll : due) answer(poll.range, std::move(poll.reader));
}

// Waking a thread for one reply costs nearly as much as the reply, so each thread gets them in
// runs.
void RecentSeals::shuffle_in_runs(std::vector<Poll>& polls) {
  std::mt19937_64 random(crypto::random<uint64_t>());
  std::ranges::shuffle(polls, random);
  struct Run {
    uint64_t rank = 0;
    size_t length = 0;
  };
  absl::flat_hash_map<const void*, Run> runs;  // The latest of each thread.
  for (Poll& poll : polls) {
    Run& run = runs[poll.reader.sender];
    if (run.length++ % kLongestRun == 0) run.rank = random();
    poll.rank = run.rank;
  }
  std::ranges::stable_sort(polls, {}, &Poll::rank);
}

void RecentSeals::expire_held() {
  for (; !held_.empty() && held_.front().until <= loop_.now(); held_.pop_front())
    held_.front().reader.respond({204, {{"Cache-Control", "no-store"}}});
  if (!held_.empty()) expiry_.ring_by(std::max(held_.front().until, loop_.now() + kExpiryGap));
}

net::HttpReply RecentSeals::from_memory(const protocol::FeedRange& range) const {
  if (range.is_summary) return summary_from_memory(range);
  const auto file = range.is_header_only       ? &Seal::header
                    : range.part == Part::scan ? &Seal::scan
                                               : &Seal::detail;
  std::vector<net::SharedBytes> body;
  net::SharedBytes certificate;
  size_t bytes = 0;
  auto seal = seals_.end() - (last_ - range.first + 1);
  for (; seal != seals_.end(); ++seal) {
    if (body.size() == range.count || bytes > protocol::kMaxFeedBytes || !((*seal).*file)) break;
    bytes += body.emplace_back((*seal).*file)->size();
    if (seal->certificate) certificate = seal->certificate;
  }
  const bool is_complete = body.size() == range.count;
  if (range.with_certificate) body.push_back(certificate ? certificate : framed({}, {}));
  return seals_reply(std::move(body), is_complete,
                     range.part == Part::scan ? std::prev(seal)->signature : "");
}

net::HttpReply RecentSeals::summary_from_memory(const protocol::FeedRange& range) const {
  std::vector<const Seal*> run;
  for (size_t bytes = 0; run.size() < range.count && range.first + run.size() <= last_ &&
                         bytes <= protocol::kMaxFeedBytes;) {
    const Seal& seal = seal_at(range.first + run.size());
    if (!seal.outline) break;
    bytes += run.emplace_back(&seal)->outline->size();
  }
  const auto certified = std::find_if(
      run.rbegin(), run.rend(), [](const Seal* seal) { return seal->certificate != nullptr; });
  if (certified != run.rend()) run.erase(certified.base(), run.end());

  const Seal& last = *run.back();
  net::HttpReply reply;  // The usual headers would take 3% of a light wallet's link.
  if (!last.certificate) reply.headers.emplace_back(protocol::kFeedSignatureHeader, last.signature);
  reply.body.reserve(run.size() + 3);
  for (const Seal* seal : run) reply.body.push_back(seal->outline);
  net::SharedBytes head = last.summary_head;
  if (run.size() > 1) {
    ledger::Cover cover{run.front()->cover.begin};
    for (const Seal* seal : run) cover.append(seal->cover);
    head = summary_head(*last.header, cover, run.size(), net::body_size(reply));
  }
  reply.body.insert(reply.body.begin(), std::move(head));
  reply.body.push_back(last.certificate ? last.certificate : framed({}, {}));
  return reply;
}

}  // namespace pledger::fanout
