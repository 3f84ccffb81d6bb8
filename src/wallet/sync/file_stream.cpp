#include "wallet/sync/file_stream.h"

#include <algorithm>
#include <ranges>

#include "base/fading.h"
#include "protocol/feed_signature.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr size_t kRangesAtOnce = 4;
constexpr size_t kRangeBytes = 2 << 20;
constexpr size_t kMaxBufferedBytes = 16 << 20;
// On a slow link ranges shrink to this, or they would be hedged, and so choke it.
constexpr Duration kRangeTime = 500ms;
constexpr size_t kSendersKept = 1024;

// A busy ledger seals every 250 ms, and a relay takes most of that to serve all of its wallets.
constexpr Duration kTimeToServeAll = 250ms;
constexpr Duration kLeastPatience = 400ms;
constexpr Duration kFetchTimeFadesIn = 10s;
// A request of which nothing more has come for this long is taken for lost. A relay may need some
// seconds for seals that validators must rebuild.
constexpr Duration kLongestSilentPoll = std::chrono::milliseconds(protocol::kFeedHoldMs) + 1s;
constexpr Duration kLongestSilentRange = 6s;
constexpr Duration kLongestTransfer = 2min;
constexpr Duration kPauseAfterBadFile = 200ms;
constexpr Duration kLongestPause = 250ms;

// The first failure may be one source's own. If several are overloaded, asking faster is no use.
Duration pause_after(uint32_t failures, int status) {
  if (failures > 1 && status == Response::kTooManyCalls) return kLongestPause;
  return std::min<Duration>(20ms * (failures - 1), kLongestPause);
}

}  // namespace

FileStream::FileStream(Loop& loop, FeedSources& sources, ledger::Part part, AtEnd at_end,
                       Task on_ready, const KnownValidators* signers)
    : loop_(loop),
      sources_(sources),
      part_(part),
      at_end_(at_end),
      on_ready_(std::move(on_ready)),
      signers_(signers),
      alarm_(loop, [this] { review(); }) {}

void FileStream::seek(ledger::SealNumber seal) {
  next_ = unasked_ = seal;
  requests_.clear();
  files_.clear();
  buffered_bytes_ = 0;
  fill();
}

void FileStream::reject(ledger::SealNumber seal) {
  if (const auto later = senders_.upper_bound(seal); later != senders_.begin()) {
    sources_.on_failed(std::prev(later)->second);
  }
  paused_until_ = loop_.now() + kPauseAfterBadFile;
  seek(seal);
}

void FileStream::know(ledger::SealNumber seal) {
  if (seal <= known_) return;
  for (auto poll = requests_.upper_bound(known_); poll != requests_.upper_bound(seal); ++poll) {
    poll->second.is_awaited = false;
    ask_again_by(poll->second, loop_.now() + patience());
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

// On a busy ledger each lane polls for one of the next two seals. So a poll is already waiting when
// its seal comes, and the time that is allowed for one source's seal starts from the other's.
void FileStream::fill() {
  if (next_ == 0) return;
  if (loop_.now() < paused_until_) return alarm_.ring_by(paused_until_);
  const size_t most_polls = at_end_ == AtEnd::stop ? 0 : is_ledger_busy_ ? FeedSources::kLanes : 1;
  while (requests_.size() < (unasked_ <= known_ ? kRangesAtOnce : most_polls) &&
         buffered_bytes_ < kMaxBufferedBytes) {
    const auto count =
        unasked_ <= known_ ? std::min<uint64_t>(seals_per_range_, known_ - unasked_ + 1) : 1;
    begin(std::exchange(unasked_, unasked_ + count), count);
  }
  if (requests_.empty()) return;
  auto& [first, soonest] = *requests_.begin();
  if (first > known_ && soonest.asks.size() == 1) ask_again_by(soonest, loop_.now() + patience());
}

void FileStream::begin(ledger::SealNumber first, uint32_t count) {
  Request& request =
      requests_[first] = {.count = count, .lane = requests_made_++ % FeedSources::kLanes};
  ask(first, request, sources_.of_lane(request.lane), Want::files);
  if (first <= known_) ask_again_by(request, loop_.now() + patience());
}

void FileStream::ask(ledger::SealNumber first, Request& request, uint32_t source, Want want) {
  const size_t lane = request.tried.empty() ? request.lane : request.lane ^ 1;
  if (std::ranges::count(request.tried, source) == 0) request.tried.push_back(source);
  Ask& ask = request.asks.emplace_back(Ask{source, lane, loop_.now(), first > known_, want});
  ask.cancels = {nullptr, [control = ask.control](void*) { control->cancel(); }};
  alarm_.ring_by(loop_.now() + kLongestSilentPoll);
  sources_.transport().get(source, {first, request.count, part_, want == Want::header},
                           kLongestTransfer, ask.control,
                           lifetime_.guard([this, first, control = ask.control](Response response) {
                             on_response(first, control, std::move(response));
                           }));
}

// Every source gets its turn. The first ask is kept, and so is any that is being answered.
void FileStream::ask_another(ledger::SealNumber first, Request& request) {
  std::vector<Ask>& asks = request.asks;
  const bool is_full = asks.size() == 2;
  if (is_full && request.is_awaited) return;
  ask_again_by(request, loop_.now() + patience());
  if (is_full && asks.back().progress.moved_at(*asks.back().control, loop_.now()) >
                     std::max(asks.back().sent_at, loop_.now() - kLeastPatience))
    return;
  if (const auto offerer = std::exchange(request.offered_by, {}); offerer && !is_full)
    return ask(first, request, *offerer, Want::files);
  if (!sources_.best_besides(request.tried)) {
    request.tried.clear();
    for (const Ask& ask : asks) {
      if (ask.want == Want::files) request.tried.push_back(ask.source);
    }
  }
  const std::optional<uint32_t> source = sources_.best_besides(request.tried);
  if (!source) return;
  if (is_full) {
    sources_.on_overtaken(asks.back().source);
    asks.pop_back();
  }
  const bool may_be_late_for_all =
      !asks.empty() && asks.front().is_poll && sources_.has_delivered_lately(asks.front().source);
  ask(first, request, *source, may_be_late_for_all ? Want::header : Want::files);
}

void FileStream::ask_again_by(Request& request, Instant time) {
  request.due_at = std::min(request.due_at, time);
  alarm_.ring_by(request.due_at);
}

// It is learnt from the quicker lane, so one source cannot teach the wallet to wait for it. When
// both are slow the links are full, and second requests would only fill them more.
Duration FileStream::patience() const {
  const auto faded = [now = loop_.now()](const FetchTime& last) {
    return std::chrono::round<Duration>(last.took * fading(now - last.ended_at, kFetchTimeFadesIn));
  };
  // A range may be twice as long as the last.
  return std::max(kLeastPatience,
                  4 * std::ranges::min(fetch_times_ | std::views::transform(faded)));
}

// A poll's reply that has begun is in no queue, so one that then stops need not hold a place long.
Duration FileStream::longest_silence(const Request& request, const Ask& ask) const {
  if (!ask.is_poll) return std::max(kLongestSilentRange, patience());
  const bool has_begun = ask.control->received_bytes > 0;
  return has_begun && request.tried.size() > 1 ? patience()
                                               : std::max(kLongestSilentPoll, patience());
}

void FileStream::review() {
  const Instant now = loop_.now();
  for (auto& [first, request] : requests_) {
    for (size_t index = request.asks.size(); index-- > 0;) {
      Ask& ask = request.asks[index];
      const Instant lost_at =
          ask.progress.moved_at(*ask.control, now) + longest_silence(request, ask);
      if (now < lost_at) {
        alarm_.ring_by(lost_at);
        continue;
      }
      const uint32_t source = ask.source;
      request.asks.erase(request.asks.begin() + index);
      on_failed(request, source, Response::kNone);
      if (request.asks.empty()) break;  // An ask for the header has gone with it.
    }
    if (request.due_at > now) {
      if (request.due_at != Instant::max()) alarm_.ring_by(request.due_at);
      continue;
    }
    request.due_at = Instant::max();
    ask_another(first, request);
  }
  fill();
}

void FileStream::on_response(ledger::SealNumber first, const net::SharedControl& control,
                             Response response) {
  const auto request = requests_.find(first);
  if (request == requests_.end()) return;
  std::vector<Ask>& asks = request->second.asks;
  const auto found = std::ranges::find(asks, control, &Ask::control);
  if (found == asks.end()) return;
  const Ask asked = std::move(*found);
  asks.erase(found);
  sources_.hear_pace(asked.source, response);
  if (response.status == Response::kOk && asked.want == Want::header)
    return on_offer(request->second, asked);
  if (response.status == Response::kOk && accept(request, asked, response)) {
    alarm_.call_off();  // It was most likely set for this request, and would wake us for nothing.
    review();
    return on_ready_();
  }
  const bool may_not_exist = at_end_ == AtEnd::poll && files_.upper_bound(first) == files_.end();
  if (response.status == Response::kNotYet && may_not_exist)
    return on_not_yet(request, asked.source);
  on_failed(request->second, asked.source, response.status);
}

// A header that came at once shows that the first source is late. One that was held shows that the
// seal is new, and the first source may be about to send it.
void FileStream::on_offer(Request& request, const Ask& asked) {
  request.offered_by = asked.source;
  request.is_awaited = false;
  request.due_at = Instant::max();
  ask_again_by(request, loop_.now() + std::min(4 * (loop_.now() - asked.sent_at), kTimeToServeAll));
}

// One validator's word that a seal exists may be false, so it counts only until a source denies it.
void FileStream::on_not_yet(Requests::iterator request, uint32_t source) {
  const ledger::SealNumber first = request->first;
  is_ledger_busy_ = false;
  if (first <= known_) sources_.on_overtaken(source);
  known_ = std::min(known_, first - 1);
  const bool is_kept = request == requests_.begin() && request->second.count == 1;
  unasked_ = is_kept ? first + 1 : first;
  requests_.erase(is_kept ? std::next(request) : request, requests_.end());
  if (is_kept) {
    request->second.is_awaited = true;
    request->second.failures = 0;
    ask(first, request->second, source, Want::files);
  }
  fill();
}

void FileStream::on_failed(Request& request, uint32_t source, int status) {
  status == Response::kTooManyCalls ? sources_.on_full(source) : sources_.on_failed(source);
  ++request.failures;
  if (request.asks.size() == 1 && request.asks.front().want == Want::header) request.asks.clear();
  const Duration pause = request.asks.empty() ? pause_after(request.failures, status) : patience();
  if (request.asks.empty()) request.due_at = Instant::max();
  ask_again_by(request, loop_.now() + pause);
}

bool FileStream::accept(Requests::iterator request, const Ask& asked, Response& response) {
  const ledger::SealNumber first = request->first;
  const uint32_t count = request->second.count;
  const auto reply = std::make_shared<const Bytes>(std::move(response.body));
  const auto files = protocol::split_feed_files(*reply);
  if (!files || files->empty() || files->size() > count) return false;
  if (part_ == ledger::Part::scan &&
      !protocol::signer_of_feed(*signers_->set(), *files, response.feed_signature)) {
    signers_->ask(sources_.transport(), asked.source, loop_.now());  // The signer may be a joiner.
    return false;
  }
  sources_.on_delivered(asked.source);
  for (const Ask& loser : request->second.asks) on_lost(loser, asked);
  requests_.erase(request);
  senders_[first] = asked.source;
  if (senders_.size() > kSendersKept) senders_.erase(senders_.begin());

  ledger::SealNumber seal = first;
  for (const ByteView file : *files) {
    files_[seal] = {seal, reply, file};
    buffered_bytes_ += file.size();
    ++seal;
  }
  is_ledger_busy_ |= asked.is_poll;
  if (!asked.is_poll) learn_speed(asked, files->size(), reply->size());
  if (files->size() < count) begin(seal, count - files->size());
  know(seal - 1);
  return true;
}

void FileStream::on_lost(const Ask& loser, const Ask& winner) {
  if (loser.sent_at < winner.sent_at) sources_.on_overtaken(loser.source);
  const FetchTime at_least{loop_.now() - loser.sent_at, loop_.now()};
  FetchTime& last = fetch_times_[loser.lane];
  if (!loser.is_poll && at_least.took > last.took) last = at_least;
}

void FileStream::learn_speed(const Ask& asked, size_t seals, size_t bytes) {
  const Duration took = std::clamp<Duration>(loop_.now() - asked.sent_at, 1us, 30s);
  fetch_times_[asked.lane] = {took, loop_.now()};
  // Moving the lane spreads the load without asking for anything twice.
  if (took > std::max(kLeastPatience, 2 * fetch_times_[asked.lane ^ 1].took))
    sources_.on_failed(asked.source);
  const size_t by_size = seals * kRangeBytes / bytes;
  const size_t by_time = seals * kRangeTime / took;
  // One reply may have had the link to itself, so ranges at most double.
  const size_t most = std::min(2 * seals_per_range_, protocol::kMaxFeedSeals);
  seals_per_range_ = std::clamp<size_t>(std::min(by_size, by_time), 1, most);
}

}  // namespace pledger::wallet
