#include "sim/lying/stage.h"

#include "net/mesh.h"
#include "validator/epoch_link.h"

namespace pledger::sim {
namespace {

constexpr Duration kTurn = 25ms;

}  // namespace

Stage::Stage(const Founding& founding, uint64_t seed, bool is_traced)
    : world(seed, founding, is_traced) {
  validators.intercept = std::bind_front(&Stage::intercept, this);
}

void Stage::intercept(ValidatorId from, ValidatorId to, validator::SharedBytes bytes) {
  validator::Message message =
      validator::decode_message(validator::EpochLink::message_in(*bytes)).value();
  if (liar_ && from == liar_id_) {
    has_liar_led_ |= body_in<order::Append>(message) != nullptr;
    return liar_->send(to, std::move(message));
  }
  if (const auto* append = body_in<order::Append>(message); append && append->appointment)
    hand_overs_[std::get<order::Message>(message).term] = {from, to};
  // The set of nullifiers is small here, so a portion is held to the policy's size.
  const size_t most_bytes = std::holds_alternative<validator::SpentCopy>(message)
                                ? 32 * validators.policy().history.spent_portion_bytes
                                : net::MeshOptions{}.max_frame_bytes;
  require(bytes->size() <= most_bytes, Promise::rest_go_on, "a sound validator sent too much");
  oracle.overhear(from, message);
  if (liar_ && to == liar_id_ && !liar_->hear(from, message)) return;
  validators.transmit(from, to, std::move(bytes));
}

void Stage::corrupt(ValidatorId id) {
  oracle.set_liar(liar_id_.emplace(id));
  liar_.emplace(world, validators, id,
                [=, this](ValidatorId to, const validator::Message& message) {
                  oracle.overhear(id, message);
                  validators.transmit(id, to, encode_message(message));
                });
}

void Stage::stop_liar() {
  validators.stop(liar(), world.dice.one_in(2));
  liar_.reset();
}

ValidatorIds Stage::sound() const {
  ValidatorIds ids = validators.all();
  std::erase_if(ids, [&](ValidatorId id) { return id == liar_id_ || !validators.is_up(id); });
  return ids;
}

void Stage::pass(Duration span) {
  for (Duration passed{}; passed < span && world.report.violations.empty(); passed += kTurn) {
    const ValidatorIds ids = sound();
    for (const ValidatorId id : ids) callers.read_on(id);
    if (has_load && world.dice.one_in(4)) callers.submit(world.dice.pick(ids));
    if (liar_) liar_->tick();
    if (has_liar_led_) oracle.read_logs();
    require(world.scheduler.run_for(kTurn), Promise::rest_go_on,
            "tasks ran on with no time passing");
  }
}

bool Stage::wait_until(const std::function<bool()>& done, Duration limit) {
  for (const Duration end = world.now() + limit; !done(); pass(4 * kTurn)) {
    if (world.now() >= end || !world.report.violations.empty()) return false;
  }
  return true;
}

bool Stage::are_ready(const ValidatorIds& ids) const {
  return std::ranges::all_of(
      ids, [&](ValidatorId id) { return validators.is_up(id) && validators.status(id).ready; });
}

bool Stage::go_on(const ValidatorIds& ids, Duration limit, const std::function<void()>& meanwhile) {
  const auto committed = std::make_shared<std::optional<ledger::Position>>();
  const auto has_served = [&](ValidatorId id) { return callers.last_read(id).end > *committed; };
  const auto is_done = [&] {
    meanwhile();
    if (*committed) return are_ready(ids) && std::ranges::all_of(ids, has_served);
    callers.submit(world.dice.pick(ids), [=](ledger::Position position) {
      *committed = std::max(*committed, {position});
    });
    return false;
  };
  return wait_until(is_done, limit);
}

ValidatorIds Stage::ask_for_removal() {
  if (!removal_) {
    const ValidatorId spare = world.founding.founders();
    ledger::ValidatorChange change{
        .remove = {validators.genesis().charter.validators[liar()].name}};
    if (replaces_liar) {
      const validator::Secrets& secrets = validators.secrets(spare);
      change.add = {{{"spare", "spare", crypto::Signer(secrets.signer).key(),
                      crypto::exchange_key(secrets.envelope)},
                     "spare:1",
                     "spare:2"}};
    }
    voters_after_removal_ = order::Membership::of_founders(spare + change.add.size()).voters;
    std::erase(voters_after_removal_, liar());
    oracle.allow_voters(voters_after_removal_);
    removal_ = callers.sign(change);
    world.trace("the banks ask for voters {}", fmt::join(voters_after_removal_, ","));
  }
  const ValidatorIds ids = sound();
  callers.submit(world.dice.pick(ids), *removal_);
  return voters_after_removal_;
}

bool Stage::require(bool holds, Promise promise, std::string_view otherwise) {
  // One violation ends every wait, so later ones would say nothing.
  if (!holds && world.report.violations.empty()) {
    world.report.require(false, promise, fmt::format("{}:{}", otherwise, validators.describe()));
  }
  return holds;
}

}  // namespace pledger::sim
