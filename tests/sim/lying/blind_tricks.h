// Lies that know nothing of the protocol.
#pragma once

#include <set>

#include "net/mesh.h"
#include "sim/lying/liar.h"

namespace pledger::sim {

// Changes messages, or sends a changed copy as well.
class Garble final : public Trick {
 public:
  using Trick::Trick;

  void alter(ValidatorId to, validator::Message& message) override {
    // The first few of a kind are the rare ones, such as a snapshot.
    if (!dice().one_in(++sent_[message.index()] < 8 ? 2 : odds_)) return;
    validator::Message lie = message;
    for (int count = dice().any_of({1, 1, 2, 4}); count > 0; --count) liar().mutator().mutate(lie);
    if (keeps_truth_) return liar().say(to, std::move(lie));
    message = std::move(lie);
  }

 private:
  const unsigned odds_ = dice().any_of({3, 20, 100});
  const bool keeps_truth_ = dice().one_in(2);
  std::map<size_t, size_t> sent_;
};

// Sends, unasked, what it has once sent or heard, or any message at all.
class Babble final : public Trick {
 public:
  using Trick::Trick;

  void tick() override {
    std::optional<validator::Message> message = liar().any_past_message();
    if (!message || dice().one_in(3)) message = liar().mutator().invent_message();
    while (dice().one_in(2)) liar().mutator().mutate(*message);
    const ValidatorId to = liar().any_peer();
    if (auto* inner = std::get_if<order::Message>(&*message);
        inner != nullptr && !dice().one_in(4)) {
      *inner = liar().order_message(to, inner->body);
    } else if (dice().one_in(8)) {
      const Bytes whole = *encode_message(*message);
      message = validator::Fragment{dice().next(), whole.size(), 0, whole};
    }
    dice().one_in(4) ? liar().say_to_all(*message) : liar().say(to, *message);
  }
};

// Fills a few of its messages to the brim of a frame, and asks for all nullifiers at once.
class Exaggerate final : public Trick {
 public:
  using Trick::Trick;

  void alter(ValidatorId, validator::Message& message) override {
    if (inflated_ < 3 && sent_.insert(message.index()).second && dice().one_in(2))
      inflated_ += liar().mutator().inflate(message, net::MeshOptions{}.max_frame_bytes);
  }

  void tick() override {
    if (!dice().one_in(20)) return;
    const ledger::Position end = dice().below(liar().status().position + 1);
    liar().say_to_all(validator::SpentWanted{dice().one_in(2) ? end : UINT64_MAX, 1, 0});
  }

 private:
  std::set<size_t> sent_;  // By kind.
  size_t inflated_ = 0;
};

// Keeps some kinds of message from some peers.
class Withhold final : public Trick {
 public:
  using Trick::Trick;

  bool withholds(ValidatorId to, const validator::Message& message) override {
    return (peers_ >> to & kinds_ >> message.index() & 1) != 0;
  }

 private:
  const uint64_t peers_ = dice().one_in(2) ? UINT64_MAX : dice().next();
  const uint64_t kinds_ = dice().next();
};

}  // namespace pledger::sim
