#include "sim/read_ledger.h"

#include "sim/relay.h"

namespace pledger::sim {
namespace {

Bytes fetch(World& world, validator::Node& node, const protocol::FeedRange& range) {
  const auto response = std::make_shared<wallet::Response>();
  node.handle({.target = protocol::feed_path(range)},
              [response](const net::HttpReply& reply) { *response = response_of(reply); });
  for (const Duration end = world.now() + 2s; response->status == wallet::Response::kNone;) {
    if (world.now() > end || !world.scheduler.run_for(1ms)) break;
  }
  return response->status == wallet::Response::kOk ? std::move(response->body) : Bytes{};
}

void read_part(World& world, Validators& validators, ValidatorId id, ledger::Part part,
               size_t already_read, std::vector<ledger::SealFiles>& agreed) {
  for (size_t read = already_read; read < agreed.size();) {
    const Bytes body =
        fetch(world, validators.node(id), {read + 1, uint32_t(agreed.size() - read), part});
    if (body.empty()) {
      world.report.require(validators[id].has_damaged_seals, Promise::commit_survives,
                           "a validator that was never damaged cannot serve a seal");
      ++read;
      continue;
    }
    const std::vector<ByteView> files = protocol::split_feed_files(body).value();
    for (const ByteView file : files) {
      Bytes& known = agreed.at(read++)[index_of(part)];
      if (known.empty()) known = to_bytes(file);
      world.report.require(std::ranges::equal(known, file), Promise::one_history,
                           "two validators serve different seals");
    }
  }
}

}  // namespace

std::vector<ledger::Seal> read_ledger(World& world, Validators& validators,
                                      std::vector<ledger::Seal> seals) {
  ledger::SealNumber last = UINT64_MAX;
  for (const ValidatorId id : validators.present()) {
    if (!validators[id].has_damaged_seals) last = std::min(last, validators.status(id).seal);
  }
  std::vector<ledger::SealFiles> agreed(last);
  for (const ValidatorId id : validators.present()) {
    for (const ledger::Part part : ledger::kParts)
      read_part(world, validators, id, part, seals.size(), agreed);
  }
  while (seals.size() < last) {
    auto seal = ledger::read_seal(agreed[seals.size()]);
    if (!seal) break;
    seals.push_back(std::move(*seal));
  }
  const bool is_whole = last > 0 && seals.size() == last;
  world.report.require(is_whole, Promise::commit_survives, "no validator can serve some seal");
  return is_whole ? seals : std::vector<ledger::Seal>{};
}

std::optional<ledger::SealHeader> read_newest_header(World& world, Validators& validators) {
  for (const ValidatorId id : validators.present()) {
    const Bytes body = fetch(world, validators.node(id), {validators.status(id).seal});
    if (body.empty()) continue;
    return ledger::read_header(protocol::split_feed_files(body).value().front()).value();
  }
  return std::nullopt;
}

}  // namespace pledger::sim
