#include "bench/hosting.h"

#include "bench/prepared_stores.h"
#include "consortium/act_check.h"

namespace pledger::bench {
namespace {

// With the delay prover, each member has its cores as if it were alone.
host::FairCores::Options provers_of(const Stage& stage) {
  size_t total = 0;
  size_t most = 0;
  for (MemberId party = 0; party < stage.roster.modes.size(); ++party) {
    if (stage.roster.modes[party] != Mode::hosted) continue;
    total += stage.roster.cores[party];
    most = std::max<size_t>(most, stage.roster.cores[party]);
  }
  const bool is_delay = stage.options.delay_prover;
  const Provers& provers = is_delay ? stage.delay_provers : stage.cpu_provers;
  return {provers.workers, provers.prover, is_delay ? total : stage.options.cores_for_proofs(),
          most, proof::kProvingCost};
}

}  // namespace

Result<std::unique_ptr<Hosting>> Hosting::open(Stage& stage,
                                               std::span<const std::unique_ptr<Lane>> lanes) {
  const auto endpoints = stage.endpoints_of(cluster::host_name(stage.options.driver));
  PLEDGER_TRY(endpoints);
  auto mail = open_mail(stage.layout, stage.options.driver);
  PLEDGER_TRY(mail);

  std::unique_ptr<Hosting> hosting(new Hosting(lanes.size()));
  host::Ports ports{.reading = {hosting->reading_, hosting->searching_, lanes.size(),
                                hosting->feed_.emplace(hosting->reading_, *endpoints),
                                stage.hosts_validators, consortium::check_acts},
                    .mail = std::move(*mail),
                    .disk = stage.disk,
                    .opening = hosting->opening_,
                    .building = stage.scanning,
                    .provers = provers_of(stage)};
  for (const auto& lane : lanes) {
    hosting->calls_.push_back(std::make_unique<MeteredTransport>(lane->loop(), *endpoints));
    ports.lanes.push_back({lane->loop(), *hosting->calls_.back()});
  }
  hosting->host_.emplace(ports);
  return hosting;
}

Result<> Hosting::start(Duration patience) {
  const Instant began = reading_.now();
  Result<> started;
  reading_.call([&] { started = host_->start(); });
  PLEDGER_TRY(started);
  for (host::Mailroom::Status status; !status.is_level; starting_ = reading_.now() - began) {
    if (status.failure) return fail(*status.failure);
    if (starting_ > patience) return fail("not_ready", "the host did not catch up");
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    reading_.call([&] { status = host_->mailroom().status(); });
  }
  return {};
}

void Hosting::begin_counting() {
  reading_.call([this] { feed_before_start_ = feed_->received(); });
}

void Hosting::stop() {
  reading_.stop();
  searching_.stop();
  opening_.stop();
}

FeedUse Hosting::feed() {
  MeteredTransport::Received now;
  reading_.call([&] { now = feed_->received(); });
  return {now.scan_bytes - feed_before_start_.scan_bytes,
          now.detail_bytes - feed_before_start_.detail_bytes};
}

HostUse Hosting::use() const {
  return {.start_ms = uint64_t(starting_ / std::chrono::milliseconds(1)),
          .most_proofs_at_once = host_->provers().most_busy,
          .openings = host_->tally().openings};
}

}  // namespace pledger::bench
