#include "sim/lying/order_tricks.h"

namespace pledger::sim {
namespace {

order::Message reply_to(Liar& liar, ValidatorId from, const validator::Message& request,
                        order::Body body) {
  order::Message reply = liar.order_message(from, std::move(body));
  reply.term = std::get<order::Message>(request).term;
  reply.to_nonce = std::get<order::Message>(request).nonce;
  reply.standing = order::Standing::trusted;
  return reply;
}

}  // namespace

Equivocate::Equivocate(Liar& liar) : Trick(liar) {
  const size_t peers = liar.status().validators->voters().size() - 1;
  const size_t count = dice().one_in(4) ? 1 + dice().below(peers) : (peers + dice().below(2)) / 2;
  while (misled_.size() < count) {
    misled_.insert(liar.any_peer());
    misled_.erase(liar.self());
  }
}

void Equivocate::alter(ValidatorId to, validator::Message& message) {
  auto* append = body_in<order::Append>(message);
  if (append == nullptr || !misled_.contains(to)) return;
  order::Index index = append->previous.index;
  for (order::Entry& entry : append->entries) {
    if (++index <= from_ || !std::holds_alternative<order::Command>(entry.payload)) continue;
    validator::Command command = validator::command_of(entry.payload);
    auto* bodies = std::get_if<validator::OrderBodies>(&command);
    if (bodies != nullptr && omits_bodies_ && index % 2 == 0) bodies->ids.clear();
    if (!omits_bodies_) std::visit([](auto& one) { ++one.unix_time_ms; }, command);
    entry.payload = order::Command{encode_command(command)};
  }
}

void ForgeEntries::alter(ValidatorId to, validator::Message& message) {
  auto* append = body_in<order::Append>(message);
  if (append == nullptr || (misled_ >> to & 1) == 0) return;
  order::Index index = append->previous.index;
  for (order::Entry& entry : append->entries) {
    const auto [told, is_new] = told_.try_emplace({++index, entry.term}, entry.payload);
    if (is_new && dice().one_in(odds_)) told->second = forge(entry.payload);
    entry.payload = told->second;
  }
}

bool ForgeEntries::hear(ValidatorId from, const validator::Message& message) {
  if (const auto* ack = body_in<order::Ack>(message)) {
    nonces_[from] = std::get<order::Message>(message).nonce;
    if (ack->rejoin) rejoins_.push_back(*ack->rejoin);
  }
  return true;
}

order::Payload ForgeEntries::forge(order::Payload truth) {
  const order::NodeIds& voters = liar().status().validators->voters();
  const order::NodeIds founders =
      order::Membership::of_founders(liar().status().validators->founders()).voters;
  const order::NodeIds alone{liar().self()};
  const ValidatorId victim = liar().any_peer();
  switch (dice().below(6)) {
    case 0:
      return dice().any_of<order::Membership>(
          {{alone}, {voters, alone}, {voters, voters}, {voters, founders}, {voters}, {}});
    case 1:
      if (!rejoins_.empty() && dice().one_in(2)) return dice().pick(rejoins_);
      return order::Rejoin{{victim, dice().next()}, nonces_[victim]};
    case 2:
      return order::Bound{dice().any_of<order::NodeId>({0, 1, 9, UINT16_MAX})};
    case 3:
      liar().mutator().mutate(truth);
      return truth;
    default:
      return order::Command{encode_command(forge_command())};
  }
}

validator::Command ForgeEntries::forge_command() {
  const validator::Status& status = liar().status();
  const uint64_t now_ms = liar().world().scheduler.unix_time_ms();
  const ValidatorIds alone{liar().self()};
  switch (dice().below(5)) {
    case 0:
      return validator::RecordUpdate{
          now_ms, {{status.validators->version(), {}, alone, alone}, {{liar().self()}}}};
    case 1: {
      ledger::CodedHistory coded{1 + dice().below(2), status.certified};
      for (const auto& [id, nonce] : nonces_) coded.holdings.push_back({id, nonce});
      return validator::RecordSegment{now_ms, coded};
    }
    case 2:
      return validator::CloseSeal{dice().any_of<uint64_t>({0, now_ms + 86'400'000, UINT64_MAX}),
                                  true};
    default:
      validator::Command command = liar().mutator().invent_command();
      std::visit([&](auto& one) { one.unix_time_ms = now_ms; }, command);
      return command;
  }
}

void Overclaim::alter(ValidatorId, validator::Message& message) {
  if (auto* ack = body_in<order::Ack>(message)) ack->unix_time_ms = clock_ms_;
  if (auto* clock = std::get_if<validator::ClockReport>(&message)) clock->unix_time_ms = clock_ms_;
  if (auto* clocks = std::get_if<validator::SignedClocks>(&message)) {
    for (validator::SignedClock& clock : clocks->all) clock.unix_time_ms = clock_ms_;
  }
  auto* append = body_in<order::Append>(message);
  if (append == nullptr || append->entries.empty()) return;
  append->commit = {append->previous.index + append->entries.size(), append->entries.back().term};
}

bool Overclaim::hear(ValidatorId from, const validator::Message& message) {
  if (const auto* mark = std::get_if<validator::Mark>(&message)) liar().say(from, *mark);
  const auto* append = body_in<order::Append>(message);
  if (append == nullptr || append->entries.empty()) return true;
  const order::Ack ack{.serial = append->serial,
                       .matched = append->previous.index + append->entries.size(),
                       .unix_time_ms = clock_ms_};
  liar().say(from, reply_to(liar(), from, message, ack));
  if (liar().world().distances.has_regions()) {
    const order::Held held{std::get<order::Message>(message).nonce, ack.matched};
    liar().say_to_all(reply_to(liar(), from, message, held));
  }
  return !drops_entries_;
}

void Stall::alter(ValidatorId, validator::Message& message) {
  auto* append = body_in<order::Append>(message);
  if (append == nullptr) return;
  if (!commits_) append->commit = {};
  for (order::Entry& entry : append->entries) {
    if (commits_ &&
        std::holds_alternative<validator::CloseSeal>(validator::command_of(entry.payload))) {
      entry.payload = order::Noop{};
    }
  }
}

void RigElections::alter(ValidatorId, validator::Message& message) {
  auto* request = body_in<order::RequestVote>(message);
  if (request == nullptr) return;
  request->last = {request->last.index + 1'000'000, std::get<order::Message>(message).term};
  request->turn = 0;
}

bool RigElections::hear(ValidatorId from, const validator::Message& message) {
  const auto* request = body_in<order::RequestVote>(message);
  if (request == nullptr) return true;
  if (wants_lead_) return false;
  liar().say(
      from, reply_to(liar(), from, message, order::VoteReply{request->stage, true, request->last}));
  return true;
}

void RigElections::tick() {
  if (!dice().one_in(10)) return;
  const order::RequestVote request{
      .stage = dice().any_of({order::Stage::pre_vote, order::Stage::vote}),
      .last = {UINT32_MAX, liar().status().order.term},
      .appointment = order::Signature{}};
  const order::Term leap = dice().any_of<order::Term>({0, 0, 1, UINT32_MAX, INT64_MAX});
  for (const ValidatorId id : liar().status().validators->members()) {
    order::Message message = liar().order_message(id, request);
    message.term += leap;
    message.mandate = {.ballots = std::vector(9, order::Ballot{liar().self()})};
    liar().say(id, message);
  }
}

}  // namespace pledger::sim
