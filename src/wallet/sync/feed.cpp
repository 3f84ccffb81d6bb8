#include "wallet/sync/feed.h"

#include <spdlog/spdlog.h>

namespace pledger::wallet {
namespace {

constexpr size_t kReadingsAtOnce = 16;
// A validator's word on its newest seal exposes a source that lags, and a validator that has signed
// a false seal.
constexpr Duration kAskInterval = std::chrono::seconds(3);

Result<FetchedSeal> read_files(const FeedFile& scan_file,
                               const std::optional<FeedFile>& detail_file) {
  const auto header = ledger::read_header(scan_file.bytes);
  PLEDGER_TRY(header);
  auto scan = ledger::read_scan(*header, scan_file.bytes);
  PLEDGER_TRY(scan);
  if (!detail_file) return FetchedSeal{*header, std::move(*scan)};
  auto detail = read_details(*header, scan->rows.size(), detail_file->bytes);
  PLEDGER_TRY(detail);
  return FetchedSeal{*header, std::move(*scan), std::move(*detail)};
}

}  // namespace

Feed::Feed(Loop& loop, Workers& workers, Transport& transport, Client& client,
           const ledger::LedgerId& ledger, KnownFiller filler)
    : loop_(loop),
      workers_(workers),
      client_(client),
      ledger_(ledger),
      filler_(std::move(filler)),
      audience_(loop, lifetime_.guard([this] { pump(); })),
      scans_(
          loop, transport, ledger::Part::scan, FileStream::AtEnd::poll, [this] { pump(); },
          client.validators().signers),
      genesis_details_(loop, transport, ledger::Part::detail, FileStream::AtEnd::stop,
                       [this] { pump(); }) {}

void Feed::start(const SharedSeal& from) {
  chain_.emplace(ledger_, from, filler_);
  scans_.seek(chain_->next());
  if (!from) {
    genesis_details_.seek(1);
    genesis_details_.know(1);
  }
  client_.observe(lifetime_.guard([this](const protocol::Reply& reply) { on_reply(reply); }));
  keep_asking();
}

void Feed::keep_asking() {
  client_.confirm(lifetime_.guard([this](const protocol::Reply&) {
    loop_.after(kAskInterval, lifetime_.guard([this] { keep_asking(); }));
  }));
}

void Feed::on_reply(const protocol::Reply& reply) {
  if (!chain_) return;
  if (const auto agreed = chain_->vouch(reply.seal, reply.seal_hash); !agreed) {
    return stop(agreed.error());
  }
  scans_.know(reply.seal);
}

void Feed::pump() {
  while (chain_ && !readings_.empty() && *readings_.front() && !audience_.is_full()) link_next();
  while (chain_ && readings_.size() < kReadingsAtOnce && read_next()) {
  }
}

bool Feed::read_next() {
  const ledger::SealNumber number = chain_->next() + readings_.size();
  if (filler_.is_made(number)) {
    read_aside([make = filler_.make, number] { return make(number); });
    return true;
  }
  if (number == 1 && !genesis_detail_) {
    genesis_detail_ = genesis_details_.take();
    if (!genesis_detail_) return false;
  }
  if (scans_.next() != number) scans_.seek(number);
  auto file = scans_.take();
  if (!file) return false;
  read_aside([file = std::move(*file), detail = std::exchange(genesis_detail_, {}),
              make = filler_.contains(number) ? filler_.make : nullptr] {
    auto seal = read_files(file, detail);
    if (seal && make) seal->detail = make(file.seal).detail;
    return seal;
  });
  return true;
}

void Feed::read_aside(absl::AnyInvocable<Result<FetchedSeal>()> read) {
  const Reading reading = readings_.emplace_back(std::make_shared<Reading::element_type>());
  offload(workers_, loop_, std::move(read),
          lifetime_.guard([this, reading](Result<FetchedSeal> seal) {
            *reading = std::move(seal);
            pump();
          }));
}

void Feed::link_next() {
  Result<FetchedSeal> fetched = std::move(**readings_.front());
  readings_.pop_front();
  if (!fetched) return reject(fetched.error());
  const auto seal = chain_->extend(std::move(*fetched));
  if (!seal) return seal.error().code == "bad_seal" ? reject(seal.error()) : stop(seal.error());
  if (*seal) audience_.publish(seal);
}

void Feed::reject(const Error& error) {
  const ledger::SealNumber seal = chain_->next();
  spdlog::warn("fetching seal {} again from another source: {}", seal, error.message);
  readings_.clear();
  scans_.reject(seal);
  if (seal == 1) genesis_details_.reject(seal);
}

void Feed::stop(const Error& error) {
  spdlog::error("the feed has stopped: {}", error.message);
  chain_.reset();
  audience_.publish(fail(error));
}

}  // namespace pledger::wallet
