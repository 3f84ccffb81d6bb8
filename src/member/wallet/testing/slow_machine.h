// For tests: the loop and the network of a wallet whose machine is short of cores.
#pragma once

#include "base/lag.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {

// Whatever becomes ready waits for the loop's next turn. A request takes one turn to leave, and a
// reply one to be read and one to be handled. Timers go first in each turn, as in a real loop.
class SlowMachine final : public Loop, public Transport {
 public:
  SlowMachine(testing::VirtualLoop& world, FakeNetwork& network)
      : world_(world), network_(network) {}

  Duration turn{};  // Zero while the machine is sound.

  Instant now() const override { return world_.now(); }
  uint64_t unix_time_ms() const override { return world_.unix_time_ms(); }
  Duration lag() const override { return lag_.with_overdue(now(), {}); }
  void post(Task task) override { after({}, std::move(task)); }
  void after(Duration delay, Task task) override {
    const Instant due = now() + std::max(delay, Duration{});
    const Duration late = turn > Duration{} ? turn - due.time_since_epoch() % turn : turn;
    world_.after(due - now() + late, [this, late, task = std::move(task)]() mutable {
      lag_.on_timer(now(), late);
      task();
    });
  }

  uint32_t routes() const override { return network_.routes(); }
  uint32_t sources() const override { return network_.sources(); }
  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override {
    send(std::move(done), [=, this](auto reply) {
      network_.post(route, validator, envelope, timeout, std::move(reply));
    });
  }
  void ping(uint32_t route, Duration timeout, Callback<Response> done) override {
    send(std::move(done),
         [=, this](auto reply) { network_.ping(route, timeout, std::move(reply)); });
  }
  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Callback<Response> done) override {
    send(std::move(done), [=, this](auto reply) {
      network_.get(source, range, timeout, control, std::move(reply));
    });
  }
  void get_updates(uint32_t source, uint64_t first, Duration timeout,
                   Callback<Response> done) override {
    network_.get_updates(source, first, timeout, std::move(done));
  }

 private:
  void send(Callback<Response> done, Callback<Callback<Response>> request) {
    post([this, done = std::move(done), request = std::move(request)]() mutable {
      request([this, done = std::move(done)](Response response) mutable {
        post(
            [this, handle = Task(std::bind_front(std::move(done), std::move(response)))]() mutable {
              post(std::move(handle));
            });
      });
    });
  }

  testing::VirtualLoop& world_;
  FakeNetwork& network_;
  Lag lag_;
};

}  // namespace pledger::wallet
