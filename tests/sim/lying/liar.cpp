#include "sim/lying/liar.h"

#include "base/overloaded.h"
#include "sim/lying/parts.h"
#include "sim/lying/tricks.h"
#include "validator/commit/notary.h"

namespace pledger::sim {
namespace {

constexpr size_t kRememberedOfKind = 6;

size_t kind_of(const validator::Message& message) {
  const auto* inner = std::get_if<order::Message>(&message);
  return inner != nullptr ? std::variant_size_v<validator::Message> + inner->body.index()
                          : message.index();
}

}  // namespace

Trick::Trick(Liar& liar) : liar_(liar) {}

Dice& Trick::dice() const { return liar_.world().dice; }

Liar::Liar(World& world, Validators& validators, ValidatorId self, Network network)
    : world_(world),
      validators_(validators),
      self_(self),
      network_(std::move(network)),
      signer_(validators.secrets(self).signer),
      rules_(validators.genesis().charter),
      status_(validators.status(self)),
      mutator_(world.dice),
      tricks_(draw_tricks(*this)) {}

void Liar::send(ValidatorId to, validator::Message message) {
  remember(message);
  if (const auto* inner = std::get_if<order::Message>(&message)) last_sent_[to] = *inner;
  const validator::SharedBytes truth = encode_message(message);
  for (const auto& trick : tricks_) {
    if (trick->withholds(to, message)) return;
    trick->alter(to, message);
  }
  if (*encode_message(message) == *truth) return network_(to, message);
  say(to, std::move(message));
}

bool Liar::hear(ValidatorId from, const validator::Message& message) {
  remember(message);
  bool passes = true;
  for (const auto& trick : tricks_) passes &= trick->hear(from, message);
  return passes;
}

void Liar::tick() {
  status_ = validators_.status(self_);
  for (const auto& trick : tricks_) trick->tick();
}

void Liar::say(ValidatorId to, validator::Message message) {
  if (to == self_) return;
  sign_again(to, message);
  const validator::SharedBytes bytes = encode_message(message);
  PLEDGER_CHECK(validator::decode_message(*bytes));
  ++world_.report[Count::lies];
  world_.trace("lie to v{}: {:02x}", to,
               fmt::join(ByteView(*bytes).first(std::min<size_t>(bytes->size(), 120)), ""));
  network_(to, message);
}

void Liar::say_to_all(const validator::Message& message) {
  for (const ValidatorId id : status_.validators->members()) say(id, message);
}

ValidatorId Liar::any_peer() const { return world_.dice.pick(status_.validators->members()); }

std::optional<ledger::Seal> Liar::own_seal(ledger::SealNumber number) const {
  store::MemoryFileSystem image = validators_.disk(self_);
  auto seal = store::Archive::open(image)
                  .and_then([&](const auto& archive) { return archive->read(number); })
                  .and_then(ledger::read_seal);
  return seal ? std::optional(std::move(*seal)) : std::nullopt;
}

void Liar::remember(const validator::Message& message) {
  std::vector<validator::Message>& past = past_[kind_of(message)];
  const bool has_room = past.size() < kRememberedOfKind;
  if (!has_room && !world_.dice.one_in(4)) return;
  (has_room ? past.emplace_back() : world_.dice.pick(past)) = message;
  mutator_.learn(message);
}

std::optional<validator::Message> Liar::any_past_message() {
  if (past_.empty()) return std::nullopt;
  return world_.dice.pick(std::next(past_.begin(), world_.dice.below(past_.size()))->second);
}

order::Message Liar::order_message(ValidatorId to, order::Body body) {
  order::Message message = last_sent_[to];
  message.body = std::move(body);
  return message;
}

void Liar::sign_claims(ValidatorId to, order::Message& message) const {
  const auto sign = [&](const order::Claim& claim) {
    return validator::sign_claim(*status_.validators, signer_, claim);
  };
  const order::Term term = message.term;
  for_each_within(
      message,
      Overloaded{[&](order::VoteReply& reply) {
                   reply.signature = reply.stage == order::Stage::vote
                                         ? sign(order::VoteClaim{term, {to, message.to_nonce}})
                                         : sign(order::PreVoteClaim{term + 1});
                 },
                 [&](order::Append& append) {
                   if (append.appointment)
                     append.appointment = sign(order::AppointmentClaim{term, to});
                 },
                 [&](order::Rejoin& rejoin) {
                   if (rejoin.start.node != self_) return;
                   rejoin.signature = sign(order::RejoinClaim{rejoin.start, rejoin.replaces});
                 },
                 [&](order::Mandate& mandate) {
                   for (order::Ballot& ballot : mandate.ballots) {
                     if (ballot.voter != self_) continue;
                     ballot.signature = mandate.leader
                                            ? sign(order::VoteClaim{term, *mandate.leader})
                                            : sign(order::PreVoteClaim{term});
                   }
                 }});
}

void Liar::sign_again(ValidatorId to, validator::Message& message) const {
  const ledger::LedgerId& ledger = rules_.ledger();
  const auto sign_among = [&](auto& signatures, const auto& hash) {
    for (auto& one : signatures) {
      if (one.signer == self_ || one.signature == crypto::Signature{})
        one.signature = signer_.sign(hash);
    }
  };
  const auto name = [&](auto& copy) {
    copy.id = id_of(rules_.hash_of(copy.body->batch), copy.body->attestations);
  };
  for_each_within(message, Overloaded{[&](order::Message& inner) { sign_claims(to, inner); },
                                      [&](validator::SealSigned& one) {
                                        one.signature = signer_.sign(hash_of(ledger, one.vote));
                                      },
                                      [&](ledger::Certificate& one) {
                                        sign_among(one.signatures, hash_of(ledger, one.seal));
                                      },
                                      [&](ledger::SignedUpdate& one) {
                                        sign_among(one.signatures, hash_of(ledger, one.update));
                                      },
                                      [&](validator::Body& body) {
                                        for (validator::Attestation& one : body.attestations) {
                                          if (one.signer != self_) continue;
                                          one = rules_.attest(rules_.hash_of(body.batch), one.bad,
                                                              self_, signer_);
                                        }
                                      },
                                      [&](validator::BodyCopy& copy) {
                                        if (!world_.dice.one_in(4)) name(copy);
                                      },
                                      [&](validator::SignedBody& copy) { name(copy); }});
}

}  // namespace pledger::sim
