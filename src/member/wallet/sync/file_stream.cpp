#include "wallet/sync/file_stream.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/fading.h"
#include "net/spare_bodies.h"
#include "wallet/link/times.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr size_t kRangesAtOnce = 4;
constexpr size_t kRangeBytes = 2 << 20;
constexpr size_t kMaxBufferedBytes = 16 << 20;
// On a slow link ranges shrink to this, or they would be hedged, and so choke it.
constexpr Duration kRangeTime = 500ms;
constexpr size_t kRepliesKept = 1024;

// A busy ledger seals every 250 ms, and a relay takes most of that to serve all of its wallets.
constexpr Duration kTimeToServeAll = 250ms;
constexpr Duration kLeastPatience = 400ms;
constexpr Duration kFetchTimeFadesIn = 10s;
// A request of which nothing more has come for this long is taken for lost. A relay may need some
// seconds for seals that validators must rebuild.
// A source that denies a seal sooner has failed, or it would be asked again without a pause.
constexpr Duration kShortestHold = std::chrono::milliseconds(protocol::kFeedHoldMs) / 4;
constexpr Duration kLongestSilentPoll = std::chrono::milliseconds(protocol::kFeedHoldMs) + 1s;
constexpr Duration kLongestSilentRange = 6s;
// A relay sends nothing of an old range until it has all of it, and drops it if nobody waits.
constexpr uint32_t kMostDoublings = 4;
// A range that fails after this long may have been too much for a link or a validator.
constexpr Duration kSlowFailure = 3s;
constexpr Duration kLongestTransfer = 2min;
constexpr Duration kPauseAfterBadFile = 200ms;
constexpr Duration kLongestPause = 250ms;
// A sound relay gives a seal with no certificate only together with a later one.
constexpr Duration kWaitForLaterSeal = 150ms;
constexpr Duration kLongestSetAside = 2s;

// The first failure may be one source's own. If several are overloaded, asking faster is no use.
Duration pause_after(uint32_t failures, int status) {
  if (failures > 1 && status == Response::kTooManyCalls) return kLongestPause;
  return std::min<Duration>(20ms * (failures - 1), kLongestPause);
}

}  // namespace

FileStream::FileStream(Loop& loop, FeedSources& sources, ledger::Part part, AtEnd at_end,
                       Task on_ready, SealCheck* check)
    : loop_(loop),
      sources_(sources),
      part_(part),
      at_end_(at_end),
      on_ready_(std::move(on_ready)),
      check_(check),
      alarm_(loop, [this] { review(); }) {}

void FileStream::seek(ledger::SealNumber seal) {
  if (seal < next_) return start_again_at(seal);
  next_ = seal;
  unasked_ = std::max(unasked_, seal);
  std::erase_if(requests_,
                [&](const auto& entry) { return entry.first + entry.second.count <= seal; });
  for (; !files_.empty() && files_.begin()->first < seal; files_.erase(files_.begin())) {
    buffered_bytes_ -= files_.begin()->second.bytes.size();
  }
  fill();
}

void FileStream::start_again_at(ledger::SealNumber seal) {
  next_ = unasked_ = seal;
  requests_.clear();
  files_.clear();
  buffered_bytes_ = 0;
  fill();
}

void FileStream::reject(ledger::SealNumber seal) {
  if (const auto later = replies_.upper_bound(seal); later != replies_.begin()) {
    sources_.on_failed(std::prev(later)->second.source);
  }
  paused_until_ = loop_.now() + kPauseAfterBadFile;
  start_again_at(seal);
}

void FileStream::know(ledger::SealNumber seal) {
  if (seal <= known_) return;
  for (auto poll = requests_.upper_bound(known_); poll != requests_.upper_bound(seal); ++poll) {
    Request& request = poll->second;
    if (std::exchange(request.is_awaited, false)) request.forget_past_asks();
    ask_again_by(request, loop_.now() + patience());
  }
  known_ = sought_ = seal;
  fill();
}

std::optional<FeedFile> FileStream::take() {
  auto file = files_.extract(next_);
  if (!file) return std::nullopt;
  next_ = file.mapped().seal + 1;
  buffered_bytes_ -= file.mapped().bytes.size();
  fill();
  return std::move(file.mapped());
}

size_t FileStream::bytes_after(ledger::SealNumber seal) const {
  size_t bytes = 0;
  for (const auto& [first, reply] : replies_ | std::views::reverse) {
    if (reply.last <= seal) break;
    const bool was_dropped = first >= next_ && !files_.contains(first);
    if (was_dropped) continue;
    bytes += reply.bytes * (reply.last - std::max(seal, first - 1)) / (reply.last - first + 1);
  }
  for (const Request& request : requests_ | std::views::values) {
    size_t most = 0;
    for (const Ask& ask : request.asks) most = std::max(most, ask.control->received_bytes);
    bytes += most;
  }
  return bytes;
}

// Summaries are asked for in aligned runs, so that many wallets ask a relay for the same ones.
uint32_t FileStream::count_from(ledger::SealNumber first) const {
  if (first > known_ || first <= last_single_.value_or(0)) return 1;
  const uint64_t count = std::min<uint64_t>(seals_per_range_, known_ - first + 1);
  if (!last_single_) return count;
  return uint32_t{1} << std::countr_zero(std::bit_floor(count) | (first - 1));
}

// On a busy ledger each lane polls for one of the next two seals. So a poll is already waiting when
// its seal comes, and the time that is allowed for one source's seal starts from the other's.
void FileStream::fill() {
  if (next_ == 0) return;
  const Instant resumes_at = std::max(paused_until_, sources_.paused_until());
  if (loop_.now() < resumes_at) return alarm_.ring_by(resumes_at);
  const size_t most_polls = at_end_ == AtEnd::stop ? 0 : is_ledger_busy_ ? FeedSources::kLanes : 1;
  while (requests_.size() < (unasked_ <= known_ ? kRangesAtOnce : most_polls) &&
         buffered_bytes_ < kMaxBufferedBytes) {
    const uint32_t count = count_from(unasked_);
    begin(std::exchange(unasked_, unasked_ + count), count);
  }
  note_backlog();
  if (requests_.empty()) return;
  auto& [first, soonest] = *requests_.begin();
  if (first > known_ && soonest.asks.size() == 1) ask_again_by(soonest, loop_.now() + patience());
}

// A stream whose reader has not taken what has come asks for nothing, and so has no backlog.
void FileStream::note_backlog() {
  const ledger::SealNumber first = requests_.empty() ? known_ + 1 : requests_.begin()->first;
  if (first > known_) return backlog_->reset();
  const bool goes_on = *backlog_ && first <= backlog_ends_at_;
  if (!goes_on) backlog_ends_at_ = known_;
  const uint64_t count = std::min<uint64_t>(known_ - first + 1, protocol::kMaxFeedSeals);
  *backlog_ = Backlog{range_of(first, {.count = static_cast<uint32_t>(count)}),
                      goes_on ? (*backlog_)->since : loop_.now()};
}

void FileStream::begin(ledger::SealNumber first, uint32_t count) {
  Request& request =
      requests_[first] = {.count = count, .lane = requests_made_++ % FeedSources::kLanes};
  // Or one silent relay could hold up both files of a seal, one after the other.
  if (at_end_ == AtEnd::stop && sources_.was_just_overtaken(sources_.of_lane(request.lane)))
    request.lane ^= 1;
  ask(first, request, sources_.of_lane(request.lane), Want::files);
  if (first <= known_) ask_again_by(request, loop_.now() + patience());
}

void FileStream::ask(ledger::SealNumber first, Request& request, uint32_t source, Want want) {
  const size_t lane = request.tried.empty() ? request.lane : request.lane ^ 1;
  if (std::ranges::count(request.tried, source) == 0) request.tried.push_back(source);
  const uint32_t count = std::min(request.count, seals_per_range_);
  Ask& ask = request.asks.emplace_back(Ask{source, lane, loop_.now(), first > known_, want, count});
  ask.cancels = {nullptr, [control = ask.control](void*) { control->cancel(); }};
  sources_.on_asked(source);
  alarm_.ring_by(loop_.now() + kLongestSilentPoll);
  sources_.transport().get(source, range_of(first, ask), kLongestTransfer, ask.control,
                           lifetime_.guard([this, first, control = ask.control](Response response) {
                             on_response(first, control, std::move(response));
                           }));
}

protocol::FeedRange FileStream::range_of(ledger::SealNumber first, const Ask& ask) const {
  return {.first = first,
          .count = ask.count,
          .part = part_,
          .is_header_only = ask.want == Want::header || has_only_headers_,
          .with_certificate = ask.want == Want::files && part_ == ledger::Part::scan,
          .is_summary = ask.want == Want::files && last_single_.has_value()};
}

void FileStream::Request::forget_past_asks() {
  tried.clear();
  for (const Ask& ask : asks) {
    if (ask.want == Want::files) tried.push_back(ask.source);
  }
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
    sought_ = std::min(sought_, known_);
    request.forget_past_asks();
    // The first ask may have a long wait ahead, though its source has only lost it.
    if (!asks.empty() && asks.front().control->received_bytes == 0 &&
        loop_.now() - asks.front().sent_at > kLongestSilentRange &&
        !(is_full && asks.back().source == asks.front().source)) {
      std::erase(request.tried, asks.front().source);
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
  return own_delay(loop_) +
         std::max(kLeastPatience,
                  4 * std::ranges::min(fetch_times_ | std::views::transform(faded)));
}

// A poll's reply that has begun is in no queue, so one that then stops need not hold a place long.
Duration FileStream::longest_silence(const Request& request, const Ask& ask) const {
  const bool has_begun = ask.control->received_bytes > 0;
  if (!ask.is_poll) {
    const bool waits_longer = !has_begun && &ask == &request.asks.front();
    const uint32_t doublings = waits_longer ? std::min(request.silences, kMostDoublings) : 0;
    return std::max(kLongestSilentRange * (1 << doublings), patience());
  }
  return has_begun && request.tried.size() > 1 ? patience()
                                               : std::max(kLongestSilentPoll, patience());
}

void FileStream::review() {
  release_uncertified();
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
      const Ask lost = std::move(ask);
      request.asks.erase(request.asks.begin() + index);
      if (index == 0 && !lost.is_poll) ++request.silences;
      // It was asked so long ago that it may be back.
      if (lost.is_poll && lost.control->received_bytes == 0) std::erase(request.tried, lost.source);
      on_failed(request, lost, Response::kNone);
      if (request.asks.empty()) break;  // An ask for the header has gone with it.
    }
    // A reply may have come, and be waiting for this loop.
    if (request.due_at <= now && !request.asks.empty() &&
        now - request.asks.back().sent_at < own_delay(loop_)) {
      request.due_at = now + kMoment;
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
  sources_.hear(asked.source, response);
  if (response.status == Response::kOk && asked.want == Want::header)
    return on_offer(request->second, asked);
  if (response.status == Response::kOk && accept(request, asked, response)) {
    alarm_.call_off();  // It was most likely set for this request, and would wake us for nothing.
    review();
    return on_ready_();
  }
  const bool may_not_exist = at_end_ == AtEnd::poll && files_.upper_bound(first) == files_.end();
  const bool was_held = loop_.now() - asked.sent_at >= kShortestHold;
  if (response.status == Response::kNotYet && may_not_exist && was_held)
    return on_not_yet(request, asked.source);
  on_failed(request->second, asked, response.status);
}

// A header that came at once shows that the first source is late. One that was held shows that the
// seal is new, and the first source may be about to send it.
void FileStream::on_offer(Request& request, const Ask& asked) {
  request.offered_by = asked.source;
  request.is_awaited = false;
  request.due_at = Instant::max();
  ask_again_by(request, loop_.now() + std::min(4 * (loop_.now() - asked.sent_at), kTimeToServeAll));
}

// One validator's word that a seal exists may be false, and so may a source's that it does not. So
// after a denial no ranges are asked for, but each other source is asked once for that seal.
void FileStream::on_not_yet(Requests::iterator request, uint32_t source) {
  const ledger::SealNumber first = request->first;
  is_ledger_busy_ = false;
  if (first <= known_) sources_.on_overtaken(source);
  known_ = std::min(known_, first - 1);
  const bool is_kept = request == requests_.begin() && request->second.count == 1;
  unasked_ = is_kept ? first + 1 : first;
  requests_.erase(is_kept ? std::next(request) : request, requests_.end());
  if (is_kept) {
    Request& kept = request->second;
    kept.is_awaited = first > sought_;
    kept.failures = 0;
    // Polls follow the lanes, or many wallets would need a handshake just as the ledger turns busy.
    const std::array lanes{sources_.of_lane(0), sources_.of_lane(1)};
    if (kept.is_awaited && std::ranges::count(lanes, source) == 0) {
      kept.forget_past_asks();
      for (const uint32_t in_lane : lanes) {
        if (std::ranges::count(kept.asks, in_lane, &Ask::source) == 0) source = in_lane;
      }
    }
    ask(first, kept, source, Want::files);
  }
  fill();
}

void FileStream::on_failed(Request& request, const Ask& asked, int status) {
  const uint32_t source = asked.source;
  if (!asked.is_poll && loop_.now() - asked.sent_at >= kSlowFailure) seals_per_range_ = 1;
  status == Response::kTooManyCalls ? sources_.on_full(source) : sources_.on_failed(source);
  ++request.failures;
  if (request.asks.size() == 1 && request.asks.front().want == Want::header) request.asks.clear();
  const Duration pause = request.asks.empty() ? pause_after(request.failures, status) : patience();
  if (request.asks.empty()) request.due_at = Instant::max();
  ask_again_by(request, loop_.now() + pause);
}

bool FileStream::accept(Requests::iterator request, const Ask& asked, Response& response) {
  const ledger::SealNumber first = request->first;
  const auto reply = net::share_until_spare(std::move(response.body));
  std::vector<ByteView> files;
  std::shared_ptr<const Backing> backing;
  uint64_t seals_in_a_file = 1;
  if (part_ != ledger::Part::scan) {
    files = protocol::split_feed_files(*reply).value_or(files);
  } else if (auto scans = protocol::read_scan_reply(range_of(first, asked), *reply)) {
    auto checked = check_->check(asked.source, *scans, response.feed_signature);
    if (!checked) return false;
    backing = std::make_shared<const Backing>(std::move(*checked));
    files = std::move(scans->files);
    if (last_single_) seals_in_a_file = scans->last.number + 1 - first;
  }
  if (files.empty() || files.size() > asked.count) return false;
  const Delivery delivery{asked, reply, std::move(files), backing, seals_in_a_file};
  if (!sets_aside(request, delivery)) keep(request, delivery);
  return true;
}

// On a quiet ledger no later seal comes to cover the newest, so one relay could hold that back by
// leaving out its certificate.
bool FileStream::sets_aside(Requests::iterator request, const Delivery& delivery) {
  if (!delivery.backing || at_end_ != AtEnd::poll) return false;
  auto& [first, waiting] = *request;
  const ledger::SealNumber last = first + delivery.files.size() * delivery.seals_in_a_file - 1;
  const bool is_certified = delivery.backing->certifies(last);
  if (waiting.uncertified) {
    const uint32_t suspect = waiting.uncertified->asked.source;
    if (suspect == delivery.asked.source) return !is_certified;
    if (is_certified) sources_.on_failed(suspect);
  } else if (!is_certified && was_certified_ && last >= known_) {
    waiting.uncertified = delivery;
    waiting.set_aside_until = loop_.now() + kLongestSetAside;
    waiting.is_awaited = false;
    ask_again_by(waiting, loop_.now() + kWaitForLaterSeal);
    return true;
  }
  was_certified_ = is_certified || (was_certified_ && last < known_);
  return false;
}

void FileStream::release_uncertified() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    Request& waiting = request->second;
    if (!waiting.uncertified) continue;
    if (loop_.now() < waiting.set_aside_until &&
        files_.upper_bound(request->first) == files_.end()) {
      alarm_.ring_by(waiting.set_aside_until);
      continue;
    }
    keep(request, std::exchange(waiting.uncertified, std::nullopt).value());
    loop_.post(lifetime_.guard([this] { on_ready_(); }));
  }
}

void FileStream::keep(Requests::iterator request, const Delivery& delivery) {
  const auto& [asked, reply, files, backing, seals_in_a_file] = delivery;
  const ledger::SealNumber first = request->first;
  const uint32_t count = request->second.count;
  const uint32_t silences = request->second.silences;
  sources_.on_delivered(asked.source);
  sources_.on_reached(first + files.size() * seals_in_a_file - 1);
  for (const Ask& loser : request->second.asks) on_lost(loser, asked);
  offer_to_earlier_polls(request, asked.source);
  requests_.erase(request);
  replies_[first] = {asked.source, first + files.size() * seals_in_a_file - 1, reply->size()};
  if (replies_.size() > kRepliesKept) replies_.erase(replies_.begin());

  ledger::SealNumber seal = first;
  for (const ByteView file : files) {
    if (seal >= next_) {
      files_[seal] = {seal + seals_in_a_file - 1, reply, file, backing};
      buffered_bytes_ += file.size();
    }
    seal += seals_in_a_file;
  }
  is_ledger_busy_ |= asked.is_poll;
  if (!asked.is_poll) learn_speed(asked, seal - first, reply->size());
  const ledger::SealNumber rest = std::max(seal, next_);
  if (rest < first + count) {
    begin(rest, first + count - rest);
    if (loop_.now() - asked.sent_at >= kSlowFailure) requests_[rest].silences = silences;
  }
  know(seal - 1);
}

// A source that has a later seal has theirs too, whatever became of earlier asks there.
void FileStream::offer_to_earlier_polls(Requests::iterator later, uint32_t source) {
  for (auto& [first, request] : std::ranges::subrange(requests_.begin(), later)) {
    if (request.asks.empty() || !request.asks.front().is_poll) continue;
    if (request.failures > 0) std::erase(request.tried, source);
    // A wallet that is behind would otherwise wait for each dead relay in turn, and never gain.
    const Ask& only = request.asks.front();
    if (request.asks.size() == 1 && only.control->received_bytes == 0 &&
        !sources_.has_delivered_lately(only.source)) {
      ask_again_by(request, loop_.now() + kMoment);
    }
  }
}

void FileStream::on_lost(const Ask& loser, const Ask& winner) {
  if (loser.sent_at < winner.sent_at) sources_.on_overtaken(loser.source);
  const FetchTime at_least{loop_.now() - loser.sent_at, loop_.now()};
  FetchTime& last = fetch_times_[loser.lane];
  if (!loser.is_poll && at_least.took > last.took) last = at_least;
}

void FileStream::learn_speed(const Ask& asked, size_t seals, size_t bytes) {
  // Shorter ranges would only give a slow wallet more to do for each seal.
  const Duration took =
      std::clamp<Duration>(loop_.now() - asked.sent_at - own_delay(loop_), 1us, 30s);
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
