#include "wallet/sync/file_stream.h"

#include <algorithm>

#include "crypto/random.h"
#include "protocol/feed_signature.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr size_t kRangesAtOnce = 4;
constexpr size_t kRangeBytes = 2 << 20;
constexpr size_t kMaxBufferedBytes = 16 << 20;
// On a slow link ranges shrink to this, or they would be hedged and time out, and so choke it.
constexpr Duration kRangeTime = 500ms;

// A busy ledger seals every 250 ms, so a poll that takes this long is probably stuck.
constexpr Duration kPollHedge = 400ms;
constexpr Duration kBetweenFreshAsks = 250ms;
constexpr int kMostFreshAsks = 6;
constexpr Duration kKnownSealHedge = 100ms;
constexpr Duration kRangeHedge = 1500ms;
constexpr Duration kPauseAfterBadFile = 200ms;

// It grows, so that a large file gets through a slow link in the end.
Duration timeout_after(uint32_t failures) {
  return std::chrono::milliseconds(protocol::kFeedHoldMs) + 2s * (1 + std::min(failures, 30U));
}

Duration pause_after(uint32_t failures) { return 5ms * std::min(failures, 50U); }

}  // namespace

FileStream::FileStream(Loop& loop, Transport& transport, ledger::Part part, AtEnd at_end,
                       Task on_ready, const KnownValidators* signers)
    : loop_(loop),
      transport_(transport),
      part_(part),
      at_end_(at_end),
      on_ready_(std::move(on_ready)),
      signers_(signers) {
  sources_.fill(crypto::random_below(transport.sources()));
  replace_source(1);
}

void FileStream::seek(ledger::SealNumber seal) {
  next_ = unasked_ = seal;
  requests_.clear();
  files_.clear();
  buffered_bytes_ = 0;
  fill();
}

void FileStream::reject(ledger::SealNumber seal) {
  replace_source(first_lane_);
  first_lane_ ^= 1;
  paused_until_ = loop_.now() + kPauseAfterBadFile;
  loop_.after(kPauseAfterBadFile, lifetime_.guard([this] { fill(); }));
  seek(seal);
}

void FileStream::know(ledger::SealNumber seal) {
  if (seal <= known_) return;
  for (auto poll = requests_.upper_bound(known_); poll != requests_.upper_bound(seal); ++poll) {
    hedge_after(kKnownSealHedge + fetch_time_, poll->first, poll->second.id);
  }
  known_ = seal;
  fill();
}

std::optional<FeedFile> FileStream::take() {
  auto file = files_.extract(next_);
  if (!file) return std::nullopt;
  ++next_;
  buffered_bytes_ -= file.mapped().bytes.size();
  fill();
  return std::move(file.mapped());
}

void FileStream::fill() {
  if (next_ == 0 || loop_.now() < paused_until_) return;
  while (requests_.size() < kRangesAtOnce && buffered_bytes_ < kMaxBufferedBytes) {
    const bool exists = unasked_ <= known_;
    if (!exists && (at_end_ == AtEnd::stop || !requests_.empty())) return;
    // A poll asks for one seal, so that every wallet asks a cache for the same thing.
    const auto count = exists ? std::min<uint64_t>(seals_per_range_, known_ - unasked_ + 1) : 1;
    begin(std::exchange(unasked_, unasked_ + count), count);
  }
}

void FileStream::begin(ledger::SealNumber first, uint32_t count) {
  const uint64_t id = ++requests_made_;
  requests_[first] = {.id = id, .count = count};
  send(first, id);
}

void FileStream::send(ledger::SealNumber first, uint64_t id) {
  Request* request = find(first, id);
  if (request == nullptr) return;
  request->lane = first_lane_;
  ask(first, id, first_lane_);
  // A range may be twice as long as the last.
  const Duration least =
      request->count > 1 ? std::clamp(6 * fetch_time_, kPollHedge, kRangeHedge) : kPollHedge;
  const Duration hedge = first > known_ ? least : std::max(least, 3 * fetch_time_);
  hedge_after(hedge, first, id);
  // On a slow link, or with a file of unknown size, more copies would only delay the first.
  if (first <= known_ && (first == 1 || hedge >= kRangeHedge)) return;
  const Duration gap = std::max(kBetweenFreshAsks, 2 * fetch_time_);
  for (int late = 1; late <= kMostFreshAsks; ++late) {
    loop_.after(hedge + late * gap, lifetime_.guard([this, first, id] { ask_afresh(first, id); }));
  }
}

// When a site is lost, both sources may be in it, or be relays that still use its validators.
void FileStream::ask_afresh(ledger::SealNumber first, uint64_t id) {
  const Request* request = find(first, id);
  if (request == nullptr) return;
  const size_t spare = request->lane ^ 1;
  replace_source(spare);
  ask(first, id, spare, Repeat::never);
}

void FileStream::hedge_after(Duration delay, ledger::SealNumber first, uint64_t id) {
  loop_.after(delay, lifetime_.guard([this, first, id] {
    Request* request = find(first, id);
    if (request == nullptr || std::exchange(request->hedged, true)) return;
    ask(first, id, request->lane ^ 1);
  }));
}

void FileStream::ask(ledger::SealNumber first, uint64_t id, size_t lane, Repeat repeat) {
  const Request* request = find(first, id);
  if (request == nullptr) return;
  const Ask asked{
      first, id, lane, sources_[lane], first <= known_ ? std::optional(loop_.now()) : std::nullopt,
      repeat};
  transport_.get(asked.source, {first, request->count, part_},
                 timeout_after(request->failures) + (asked.began ? 3 * fetch_time_ : Duration{}),
                 lifetime_.guard([this, asked](Response response) {
                   on_response(asked, std::move(response));
                 }));
}

void FileStream::on_response(const Ask& asked, Response response) {
  const bool is_at_end = response.status == Response::kNotYet && asked.first > known_;
  Request* request = find(asked.first, asked.request);
  if (request != nullptr && response.status == Response::kOk && accept(asked, response)) {
    // Its lane may have gone on to other sources meanwhile.
    first_lane_ = sources_[asked.lane ^ 1] == asked.source ? asked.lane ^ 1 : asked.lane;
    sources_[first_lane_] = asked.source;
    fill();
    on_ready_();
    return;
  }
  const bool failed = !is_at_end && (request != nullptr || response.status != Response::kOk);
  if (failed && sources_[asked.lane] == asked.source) replace_source(asked.lane);
  if (request == nullptr || asked.repeat == Repeat::never) return;
  request->failures = failed ? request->failures + 1 : 0;
  if (response.status == Response::kTooManyCalls && !request->hedged) {
    // The member is at its allowance, and hedges would spend that on second copies of the files.
    // So the request starts again at the other source, under an id that its old timers do not know.
    first_lane_ = asked.lane ^ 1;
    request->id = ++requests_made_;
    return loop_.after(
        pause_after(request->failures),
        lifetime_.guard([this, first = asked.first, id = request->id] { send(first, id); }));
  }
  if (failed) hedge_after({}, asked.first, asked.request);
  loop_.after(pause_after(request->failures),
              lifetime_.guard([this, asked] { ask(asked.first, asked.request, asked.lane); }));
}

bool FileStream::accept(const Ask& asked, Response& response) {
  const ledger::SealNumber first = asked.first;
  const auto reply = std::make_shared<const Bytes>(std::move(response.body));
  const auto files = protocol::split_feed_files(*reply);
  const uint32_t count = requests_.at(first).count;
  if (!files || files->empty() || files->size() > count) return false;
  if (part_ == ledger::Part::scan &&
      !protocol::signer_of_feed(*signers_->set(), *files, response.feed_signature)) {
    signers_->ask(transport_, asked.source, loop_.now());  // The signer may be a joiner.
    return false;
  }
  requests_.erase(first);

  ledger::SealNumber seal = first;
  for (const ByteView file : *files) {
    files_[seal] = {seal, reply, file};
    buffered_bytes_ += file.size();
    ++seal;
  }
  if (asked.began) learn_speed(loop_.now() - *asked.began, files->size(), reply->size());
  if (files->size() < count) begin(seal, count - files->size());
  return true;
}

void FileStream::learn_speed(Duration took, size_t seals, size_t bytes) {
  fetch_time_ = std::clamp<Duration>(took, 1us, 30s);
  const size_t by_size = seals * kRangeBytes / bytes;
  const size_t by_time = seals * kRangeTime / fetch_time_;
  // One reply may have had the link to itself, so ranges at most double.
  const size_t most = std::min(2 * seals_per_range_, protocol::kMaxFeedSeals);
  seals_per_range_ = std::clamp<size_t>(std::min(by_size, by_time), 1, most);
}

// Takes the next source that the other lane does not have, so that all are tried in turn.
void FileStream::replace_source(size_t lane) {
  const uint32_t sources = transport_.sources();
  if (sources == 1) return;
  do {
    sources_[lane] = (sources_[lane] + 1) % sources;
  } while (sources_[lane] == sources_[lane ^ 1]);
}

FileStream::Request* FileStream::find(ledger::SealNumber first, uint64_t id) {
  const auto request = requests_.find(first);
  return request != requests_.end() && request->second.id == id ? &request->second : nullptr;
}

}  // namespace pledger::wallet
