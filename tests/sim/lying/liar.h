// The operator of one validator. It runs the true program, so that its lies fit the moment, and
// alters what that sends. It has that machine's keys, disk and mail, and nothing of any other's.
#pragma once

#include "sim/lying/mutation.h"
#include "sim/validators.h"

namespace pledger::sim {

class Liar;

// One way to lie.
class Trick {
 public:
  explicit Trick(Liar& liar);
  virtual ~Trick() = default;

  virtual void alter(ValidatorId /*to*/, validator::Message& /*message*/) {}
  virtual bool withholds(ValidatorId /*to*/, const validator::Message& /*message*/) {
    return false;
  }
  // Says whether the true program may hear it too.
  virtual bool hear(ValidatorId /*from*/, const validator::Message& /*message*/) { return true; }
  virtual void tick() {}

 protected:
  Liar& liar() const { return liar_; }
  Dice& dice() const;

 private:
  Liar& liar_;
};

class Liar {
 public:
  using Network = std::function<void(ValidatorId to, const validator::Message&)>;
  Liar(World& world, Validators& validators, ValidatorId self, Network network);

  void send(ValidatorId to, validator::Message message);  // What its true program has sent.
  bool hear(ValidatorId from, const validator::Message& message);
  void tick();

  // For tricks. `say` makes the liar's own signatures in the message hold.
  void say(ValidatorId to, validator::Message message);
  void say_to_all(const validator::Message& message);
  ValidatorId self() const { return self_; }
  ValidatorId any_peer() const;
  World& world() const { return world_; }
  Mutator& mutator() { return mutator_; }
  const validator::Status& status() const { return status_; }  // As of the last tick.
  const store::MemoryFileSystem& disk() const { return validators_.disk(self_); }
  std::optional<ledger::Seal> own_seal(ledger::SealNumber number) const;
  // Sent or heard. Each kind is as likely as any other.
  std::optional<validator::Message> any_past_message();
  // Under the nonces and the term of its last one to that peer.
  order::Message order_message(ValidatorId to, order::Body body);

 private:
  void remember(const validator::Message& message);
  void sign_again(ValidatorId to, validator::Message& message) const;
  void sign_claims(ValidatorId to, order::Message& message) const;

  World& world_;
  Validators& validators_;
  ValidatorId self_;
  Network network_;
  crypto::Signer signer_;
  validator::BodyRules rules_;
  validator::Status status_;
  Mutator mutator_;
  std::map<size_t, std::vector<validator::Message>> past_;  // By kind.
  std::map<ValidatorId, order::Message> last_sent_;
  std::vector<std::unique_ptr<Trick>> tricks_;
};

// The part of that kind, if this is a message of consensus that has it.
template <class Body, class Message>
auto* body_in(Message& message) {
  auto* inner = std::get_if<order::Message>(&message);
  return inner != nullptr ? std::get_if<Body>(&inner->body) : nullptr;
}

}  // namespace pledger::sim
