// Lies in consensus.
#pragma once

#include "sim/lying/liar.h"

namespace pledger::sim {

// As leader, gives about half the followers other entries, which are just as valid.
class Equivocate final : public Trick {
 public:
  explicit Equivocate(Liar& liar);
  void alter(ValidatorId to, validator::Message& message) override;

 private:
  std::set<ValidatorId> misled_;
  const order::Index from_ = liar().status().order.last + dice().below(20);
  const bool omits_bodies_ = dice().one_in(2);
};

// As leader, logs voters, rejoins, bounds and records that nobody asked for.
class ForgeEntries final : public Trick {
 public:
  using Trick::Trick;
  void alter(ValidatorId to, validator::Message& message) override;
  bool hear(ValidatorId from, const validator::Message& message) override;

 private:
  order::Payload forge(order::Payload truth);
  validator::Command forge_command();

  const unsigned odds_ = dice().any_of({4, 15, 40});
  const uint64_t misled_ = dice().one_in(3) ? dice().next() : UINT64_MAX;  // A bit for each.
  std::map<std::pair<order::Index, order::Term>, order::Payload> told_;
  std::map<ValidatorId, order::Nonce> nonces_;
  std::vector<order::Rejoin> rejoins_;
};

// Acknowledges entries that it drops, and as leader says that all it sends has committed.
class Overclaim final : public Trick {
 public:
  using Trick::Trick;
  void alter(ValidatorId to, validator::Message& message) override;
  bool hear(ValidatorId from, const validator::Message& message) override;

 private:
  const bool drops_entries_ = dice().one_in(2);
  const uint64_t clock_ms_ = dice().any_of<uint64_t>({1, uint64_t{1} << 50, UINT64_MAX});
};

// As leader, keeps up its heartbeats and logs every body, but commits or seals nothing.
class Stall final : public Trick {
 public:
  using Trick::Trick;
  void alter(ValidatorId to, validator::Message& message) override;

 private:
  const bool commits_ = dice().one_in(2);
};

// Claims the longest log, campaigns all the time, and votes for everyone.
class RigElections final : public Trick {
 public:
  using Trick::Trick;
  void alter(ValidatorId to, validator::Message& message) override;
  bool hear(ValidatorId from, const validator::Message& message) override;
  void tick() override;

 private:
  const bool wants_lead_ = dice().one_in(2);
};

}  // namespace pledger::sim
