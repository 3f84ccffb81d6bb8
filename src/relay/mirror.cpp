#include "relay/mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/seal_file.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;
using ledger::Part;
using State = fanout::RecentSeals::State;

// A seal takes two round trips, so with distant validators several must be under way.
constexpr size_t kSealsUnderWay = 3;
// Wallets that come to a relay that has just started are a few seals behind.
constexpr ledger::SealNumber kSealsBeforeStart = 8;
constexpr ledger::SealNumber kMostBehind = 64;
constexpr Duration kMirrorWatchGap = 100ms;
constexpr Duration kLeastPatience = 100ms;
constexpr Duration kMostPatience = 1s;

}  // namespace

Mirror::Mirror(const FeedPorts& ports, fanout::RecentSeals& recent)
    : ports_(ports), recent_(recent), publishing_(ports.loop, [this] { publish(); }) {
  ports_.loop.post(lifetime_.guard([this] { keep_watch(); }));
}

void Mirror::keep_watch() {
  const auto newest = ports_.roster.newest_seal();
  // The seals that it has dropped may have been of a longer history that the validators gave up.
  const bool may_be_ahead = !last_hash_ && newest < recent_.last();
  if (newest && (!has_started_ || may_be_ahead || *newest > recent_.last() + kMostBehind)) {
    start_after(*newest - std::min(*newest, kSealsBeforeStart));
  }
  if (newest || has_started_) {
    const bool is_live = ports_.roster.reaches_quorum(ports_.loop.now());
    // A relay that is still fetching existing seals holds the polls for them, even without a
    // quorum.
    recent_.set_state(is_live || newest > recent_.last() ? State::live : State::cut_off);
    has_started_ = true;
  }
  ports_.loop.after(kMirrorWatchGap, lifetime_.guard([this] { keep_watch(); }));
}

void Mirror::start_after(ledger::SealNumber seal) {
  incoming_.clear();
  last_hash_.reset();
  recent_.reset(seal);
  look_ahead();
}

void Mirror::look_ahead() {
  while (incoming_.size() < kSealsUnderWay) {
    Incoming& seal = incoming_.emplace_back();
    seal.witnesses.emplace(ports_, recent_.last() + incoming_.size(), std::nullopt,
                           [this, &seal](SignedHeader agreed) {
                             seal.agreed = std::move(agreed);
                             seal.agreed_at = ports_.loop.now();
                             download(seal, Part::scan, seal.scan);
                             download(seal, Part::detail, seal.detail);
                           });
  }
}

void Mirror::download(Incoming& seal, Part part, Download& into) {
  const protocol::FeedRange range{.first = seal.agreed.header.number, .part = part};
  const auto on_reply = [this, &seal, &into, range](ValidatorId, net::HttpResponse& reply) {
    const auto files = files_in(range, reply);
    const ledger::SealHeader& header = seal.agreed.header;
    if (!files || !ledger::checked_content(header, range.part, files->front())) return false;
    // No hash covers the header that a scan file starts with.
    if (range.part == Part::scan && ledger::read_header(files->front()) != header) return false;
    into.file = files->front();
    into.reply = std::move(reply.body);
    into.canvass->stop();
    download_time_ = ports_.loop.now() - seal.agreed_at;
    publishing_.ring_soon();
    return true;
  };
  into.canvass.emplace(
      ports_,
      Canvass::Plan{.range = range,
                    .patience = std::clamp(3 * download_time_, kLeastPatience, kMostPatience),
                    .first = seal.agreed.signer},
      on_reply);
}

void Mirror::publish() {
  while (incoming_.front().scan.reply && incoming_.front().detail.reply) {
    Incoming& seal = incoming_.front();
    const ledger::SealHeader& header = seal.agreed.header;
    if (last_hash_ && header.previous != *last_hash_) {
      spdlog::error(
          "seal {} does not follow the one before, though two validators signed each; audit the "
          "validators",
          header.number);
      return start_after(header.number - std::min(header.number, kSealsBeforeStart));
    }
    last_hash_ = ledger::hash_of(header);
    recent_.add(header.number, seal.scan.file, seal.detail.file, std::move(seal.agreed.signature));
    incoming_.pop_front();
    look_ahead();
  }
}

}  // namespace pledger::relay
