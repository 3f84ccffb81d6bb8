#include "relay/old_seals.h"

#include "fanout/seal_replies.h"
#include "ledger/seal_file.h"
#include "protocol/feed_signature.h"
#include "protocol/second_word.h"
#include "protocol/summary_base.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;
using ledger::Part;

constexpr auto kOlder = fanout::ReplyPacer::Age::older;
// Twice what one member may have open, so that one alone shuts nobody out.
constexpr size_t kMostFetches = 48;
constexpr Duration kPatienceForOldSeals = 1s;
constexpr Duration kPatienceForWord = 100ms;
constexpr Duration kLongestPauseInReply = 1500ms;
constexpr Duration kPatienceForTrickle = 30s;
constexpr Duration kLongestWithoutProgress = 5s;
constexpr Duration kWatchGap = 250ms;
constexpr size_t kMostKeptSummaryBytes = 256 << 20;  // Nearly two weekends.

bool is_genesis(const protocol::FeedRange& range) {
  return range.first == 1 && range.count == 1 && range.part != Part::evidence;
}

// None unless its header vouches for all of it.
std::optional<ledger::Summary> checked_summary(const protocol::FeedRange& range, ByteView file,
                                               const net::Headers& headers) {
  auto summary = ledger::read_summary(file);
  const auto base = net::find_header(headers, protocol::kSummaryBaseHeader);
  if (!summary || summary->first() != range.first || !base ||
      !protocol::follows_base(*summary, *base)) {
    return std::nullopt;
  }
  return std::move(*summary);
}

// Only a wallet can tell a recovery's gap from a cover that begins too early.
bool has_gap(const ledger::Summary& summary) {
  ledger::Position end = summary.cover.begin;
  for (const ledger::Outline& outline : summary.outlines) end += outline.hints.size();
  return end != summary.cover.end;
}

}  // namespace

void OldSeals::get(const protocol::FeedRange& range, fanout::Reader reader) {
  if (!pacer_.has_room_for(kOlder)) return reader.respond(pacer_.busy_reply());
  if (const auto kept = kept_.find(range); kept != kept_.end())
    return pacer_.send(kOlder, kept->second, std::move(reader));
  if (auto passed = details_.reply_to(range))
    return pacer_.send(kOlder, std::move(*passed), std::move(reader));
  const bool is_new = !fetches_.contains(range);
  if (is_new && fetches_.size() >= kMostFetches) return reader.respond(pacer_.busy_reply());
  Fetch& fetch = fetches_[range];
  fetch.readers.push_back(std::move(reader));
  if (!is_new) return;
  fetch.range = range;
  fetch.moved_at = ports_.loop.now();
  begin(fetch);
  keep_watch(fetch);
}

void OldSeals::begin(Fetch& fetch) {
  // A second copy of a reply that is coming would only share this relay's link with it.
  const auto is_due = [this, &fetch, asked_at = ports_.loop.now()]() mutable {
    const Instant now = ports_.loop.now();
    const bool is_coming = fetch.canvass->received_at() > now - kLongestPauseInReply;
    if (is_coming && now - asked_at < kPatienceForTrickle) return false;
    asked_at = now;
    return true;
  };
  Canvass::Plan plan{.range = fetch.range, .patience = kPatienceForOldSeals, .is_due = is_due};
  plan.last = givers_.on_wanted(fetch.range);
  fetch.canvass.emplace(ports_, plan, [this, &fetch](ValidatorId id, net::HttpResponse& reply) {
    fetch.giver = id;
    return on_reply(fetch, reply);
  });
}

// Wallets check the other parts against the scan files, so of those the relay checks only what it
// keeps.
bool OldSeals::on_reply(Fetch& fetch, net::HttpResponse& reply) {
  const protocol::FeedRange& range = fetch.range;
  std::optional<SignedScans> scans;
  if (range.part == Part::scan) {
    scans = signed_scans_in(*ports_.roster.validators(), range, reply);
    if (!scans) return false;
  }
  auto files = scans ? scans->files : protocol::split_feed_files(reply.body);
  if (!files || files->empty() || files->size() > range.count) return false;
  fetch.seals = scans ? scans->last.number + 1 - range.first : files->size();
  fetch.is_worth_keeping = is_genesis(range);
  if (range.is_summary) {
    const auto summary = checked_summary(range, files->front(), reply.headers);
    if (!summary) return false;
    // One that is cut far short would make every later reader ask again for the rest.
    fetch.is_worth_keeping =
        !has_gap(*summary) &&
        (2 * fetch.seals >= range.count || reply.body.size() > protocol::kMaxFeedBytes / 4);
  }
  fetch.canvass->stop();
  givers_.on_given(range, fetch.seals, fetch.giver);
  fetch.reply = std::move(reply);
  fetch.files = std::move(*files);
  fetch.words.clear();
  if (!scans && !is_genesis(range)) {
    ports_.loop.post(fetch.lifetime.guard([this, &fetch] { finish(fetch); }));
  } else if (!scans || !count(fetch, *scans)) {
    ask_second_word(fetch, range.first + fetch.seals - 1);
  }
  return true;
}

void OldSeals::ask_second_word(Fetch& fetch, ledger::SealNumber seal) {
  Canvass::Plan plan{.range = header_of(seal), .patience = kPatienceForWord};
  for (const auto& [signer, header] : fetch.words) plan.heard.insert(signer);
  fetch.second_word.emplace(ports_, plan, [this, &fetch, seal](ValidatorId, const auto& reply) {
    const auto word = signed_scans_in(*ports_.roster.validators(), header_of(seal), reply);
    if (word && count(fetch, *word)) fetch.second_word->stop();
    return word.has_value();
  });
}

// True once the last seal's header is settled.
bool OldSeals::count(Fetch& fetch, const SignedScans& word) {
  fetch.words.emplace(word.signer, word.last);
  std::set<ValidatorId> alike;
  for (const auto& [signer, header] : fetch.words) {
    if (header == word.last) alike.insert(signer);
  }
  if (!word.is_certified && !protocol::has_second_word(*ports_.roster.validators(), alike))
    return false;
  const ByteView file = fetch.files.back();
  const bool is_true = fetch.range.part == Part::scan
                           ? ledger::read_header(file) == word.last
                           : ledger::checked_content(word.last, fetch.range.part, file).has_value();
  ports_.loop.post(
      fetch.lifetime.guard([this, &fetch, is_true] { is_true ? finish(fetch) : begin(fetch); }));
  return true;
}

void OldSeals::keep_watch(Fetch& fetch) {
  const Instant now = ports_.loop.now();
  std::erase_if(fetch.readers, std::mem_fn(&fanout::Reader::has_left));
  fetch.moved_at = std::max(fetch.moved_at, fetch.canvass->received_at());
  const bool is_wanted = !fetch.readers.empty() || is_genesis(fetch.range);
  if (is_wanted && now < fetch.moved_at + kLongestWithoutProgress) {
    return ports_.loop.after(kWatchGap,
                             fetch.lifetime.guard([this, &fetch] { keep_watch(fetch); }));
  }
  give_up(fetch);
}

void OldSeals::give_up_all() {
  while (!fetches_.empty()) give_up(fetches_.begin()->second);
}

void OldSeals::give_up(Fetch& fetch) {
  for (fanout::Reader& reader : fetch.readers)
    reader.respond(fanout::ask_another("two operators did not give those seals in time"));
  fetches_.erase(protocol::FeedRange(fetch.range));
}

void OldSeals::finish(Fetch& fetch) {
  const protocol::FeedRange range = fetch.range;
  if (range.part == Part::detail) details_.keep(range.first, fetch.files);
  if (range.part == Part::scan && !range.is_summary) details_.learn_headers(fetch.files);
  const bool is_complete = fetch.seals == range.count;
  const auto signature = net::find_header(fetch.reply.headers, protocol::kFeedSignatureHeader);
  const net::HttpReply reply = fanout::seals_reply(
      {net::share(std::move(fetch.reply.body))}, is_complete, std::string(signature.value_or("")));
  if (fetch.is_worth_keeping) keep(range, reply);
  for (fanout::Reader& reader : fetch.readers) pacer_.send(kOlder, reply, std::move(reader));
  fetches_.erase(range);
}

void OldSeals::keep(const protocol::FeedRange& range, const net::HttpReply& reply) {
  kept_[range] = reply;
  if (!range.is_summary) return;
  kept_summaries_.push_back(range);
  kept_summary_bytes_ += net::body_size(reply);
  for (; kept_summary_bytes_ > kMostKeptSummaryBytes; kept_summaries_.pop_front())
    kept_summary_bytes_ -= net::body_size(kept_.extract(kept_summaries_.front()).mapped());
}

void OldSeals::forget_kept() {
  kept_.clear();
  kept_summaries_.clear();
  kept_summary_bytes_ = 0;
  details_.forget();
}

}  // namespace pledger::relay
