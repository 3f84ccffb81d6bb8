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
// The first that has the certificate will do, so a slow one costs nothing.
constexpr size_t kPolled = 2;
constexpr Duration kMirrorWatchGap = 100ms;
constexpr Duration kLeastPatience = 100ms;
constexpr Duration kMostPatience = 1s;
constexpr Duration kReadersStayFor = 10s;

bool has_later_format(const net::HttpResponse& reply) {
  const auto files = protocol::split_feed_files(reply.body);
  return files && !files->empty() && !files->front().empty() &&
         !is_known(ledger::Format{files->front().front()});
}

}  // namespace

Mirror::Mirror(const FeedPorts& ports, fanout::RecentSeals& recent, Governors governors)
    : ports_(ports),
      recent_(recent),
      governors_(std::move(governors)),
      publishing_(ports.loop, [this] { publish(); }) {
  ports_.loop.post(lifetime_.guard([this] { keep_watch(); }));
}

void Mirror::keep_watch() {
  const auto newest = ports_.roster.newest_seal();
  // The seals that it has dropped may have been of a longer history that the validators gave up.
  const bool may_be_ahead = !last_hash_ && newest < recent_.last();
  if (newest && (!has_started_ || may_be_ahead || *newest > recent_.last() + kMostBehind)) {
    start_after(*newest - std::min(*newest, kSealsBeforeStart));
  }
  // Only the newest seal is sure to have a certificate of its own.
  if (!incoming_.empty() && !incoming_.back().offers.empty()) {
    while (incoming_.back().number < newest) expect_another();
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

void Mirror::start_again() {
  ledger::SealNumber last = recent_.last();
  const ledger::SharedSet validators = ports_.roster.validators();
  // The present voters certify the seal that named them again, and wallets wait for that.
  last -= std::min<ledger::SealNumber>(last, 1);
  if (const ledger::Recovery* recovery = validators->recovery_after(epoch_)) {
    last = std::min(last, recovery->kept.number);
  }
  epoch_ = validators->epoch();
  start_after(last);
}

void Mirror::start_after(ledger::SealNumber seal) {
  incoming_.clear();
  lacking_details_.clear();
  last_hash_.reset();
  recent_.reset(seal);
  look_ahead();
}

void Mirror::look_ahead() {
  while (incoming_.size() < kSealsUnderWay) expect_another();
}

void Mirror::expect_another() {
  Incoming& seal = incoming_.emplace_back();
  seal.number = recent_.last() + incoming_.size();
  const auto exists = [this, &seal] { return ports_.roster.newest_seal() >= seal.number; };
  // A validator that has no certificate yet may have one when it is asked again.
  seal.canvass.emplace(ports_,
                       Canvass::Plan{header_of(seal.number), kPolled, kLeastPatience, exists},
                       [this, &seal](ValidatorId from, const net::HttpResponse& reply) {
                         on_header(seal, from, reply);
                         return false;
                       });
}

void Mirror::on_header(Incoming& seal, ValidatorId from, const net::HttpResponse& reply) {
  auto given = signed_scans_in(*ports_.roster.validators(), header_of(seal.number), reply);
  // One validator's word must not stop the relay, so it only says why it may be waiting.
  if (!given && has_later_format(reply) && !std::exchange(seal.is_unreadable, true)) {
    spdlog::error(
        "validator {} has seal {} in a format that this release cannot read; install the newest "
        "release",
        from, seal.number);
  }
  if (!given) return;
  Offer offer{given->last, given->signer, std::move(given->signature)};
  if (given->is_certified) {
    const ledger::GovernorsHash& banks = given->certificate->seal.governors;
    if (std::exchange(governors_.hash, banks) != banks && governors_.save) governors_.save(banks);
    offer.certificate = to_bytes(given->encoded_certificate);
    take(seal, std::move(offer));
  } else {
    seal.offers[from] = std::move(offer);
  }

  // Each certified seal names the one before it.
  for (auto later = incoming_.rbegin(); std::next(later) != incoming_.rend(); ++later) {
    if (!later->certified) continue;
    Incoming& earlier = *std::next(later);
    const auto named =
        std::ranges::find(earlier.offers, later->certified->header.previous,
                          [](const auto& one) { return hash_of(one.second.header); });
    if (named != earlier.offers.end()) take(earlier, std::move(named->second));
  }
}

void Mirror::take(Incoming& seal, Offer offer) {
  seal.canvass->stop();
  seal.offers.clear();
  seal.certified = std::move(offer);
  seal.certified_at = ports_.loop.now();
  seal.is_passed_over = seal.certified_at > recent_.read_at() + kReadersStayFor;
  if (seal.is_passed_over) return publishing_.ring_soon();
  download(seal, Part::scan, seal.scan);
  download(seal, Part::detail, seal.detail);
}

void Mirror::download(Incoming& seal, Part part, Download& into) {
  const protocol::FeedRange range{.first = seal.number, .part = part};
  const auto on_reply = [this, &seal, &into, range](ValidatorId, net::HttpResponse& reply) {
    const auto files = protocol::split_feed_files(reply.body);
    const ledger::SealHeader& header = seal.certified->header;
    if (!files || files->size() != 1) return false;
    if (!ledger::checked_content(header, range.part, files->front())) return false;
    // No hash covers the header that a scan file starts with.
    if (range.part == Part::scan && ledger::read_header(files->front()) != header) return false;
    into.file = files->front();
    into.reply = std::move(reply.body);
    into.canvass->stop();
    download_time_ = ports_.loop.now() - seal.certified_at;
    publishing_.ring_soon();
    return true;
  };
  // A second copy of a detail file that is coming would only share the link with it. A scan file is
  // small, and every wallet waits for it.
  const auto is_due = [this, &seal, &into, part] {
    const Instant now = ports_.loop.now();
    return part == Part::scan || into.canvass->received_at() < now ||
           now > seal.certified_at + kMostPatience;
  };
  // A far validator may have the certificate first, but the near ones have had the files as long.
  const ValidatorId signer = seal.certified->signer;
  into.canvass.emplace(
      ports_,
      Canvass::Plan{.range = range,
                    .patience = std::clamp(3 * download_time_, kLeastPatience, kMostPatience),
                    .is_due = is_due,
                    .first = ports_.roster.is_near(signer) ? std::optional(signer) : std::nullopt},
      on_reply);
}

void Mirror::publish() {
  publish_details();
  while (lacking_details_.size() < kSealsUnderWay &&
         (incoming_.front().is_passed_over || incoming_.front().scan.reply)) {
    Incoming& seal = incoming_.front();
    const ledger::SealHeader& header = seal.certified->header;
    if (last_hash_ && header.previous != *last_hash_) {
      spdlog::error(
          "seal {} does not follow the one before, though both are certified; audit the "
          "validators",
          header.number);
      return start_after(header.number - std::min(header.number, kSealsBeforeStart));
    }
    last_hash_ = ledger::hash_of(header);
    if (seal.is_passed_over) {
      recent_.reset(header.number);
      incoming_.pop_front();
    } else {
      recent_.add(header.number, seal.scan.file, std::nullopt, std::move(seal.certified->signature),
                  seal.certified->certificate);
      lacking_details_.splice(lacking_details_.end(), incoming_, incoming_.begin());
      publish_details();
    }
    look_ahead();
  }
}

void Mirror::publish_details() {
  lacking_details_.remove_if([this](const Incoming& seal) {
    if (seal.detail.reply) recent_.add_detail(seal.number, seal.detail.file);
    return seal.detail.reply.has_value();
  });
}

}  // namespace pledger::relay
