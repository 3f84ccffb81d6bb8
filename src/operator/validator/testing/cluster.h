// Machines whose faults and network a test controls step by step.
#pragma once

#include <functional>
#include <set>

#include "protocol/call.h"
#include "testing/virtual_loop.h"
#include "validator/testing/machines.h"

namespace pledger::validator::testing {

class Cluster final : public Machines {
 public:
  // How long a message takes, or nothing if it is lost.
  using Network =
      std::function<std::optional<Duration>(ValidatorId from, ValidatorId to, ByteView)>;

  // Makes each validator's first disk, and starts them all. `founding` binds `operators.charter`.
  Cluster(pledger::testing::VirtualLoop& loop, Operators operators, ledger::Motion founding,
          const Policy& policy = {});
  ~Cluster() override;

  const ledger::LedgerId& ledger() const { return ledger_; }

  ValidatorId add_joiner(const Secrets& secrets);
  using Machines::can_start;
  void start(ValidatorId id);
  // Peers notice at once. For a power cut, follow it with `disk(id).cut_power`.
  void kill(ValidatorId id);
  void pause(ValidatorId id);
  void resume(ValidatorId id);
  // Work that is given to this thread waits until it no longer hangs. End that before a kill.
  enum class Thread : uint8_t { log, replay, archive };
  void set_hanging(ValidatorId id, Thread which, bool hangs);
  void set_calendar_error(ValidatorId id, std::chrono::milliseconds error);  // Until it restarts.
  // How long a check that starts now takes to finish, its queue included. It starts as nothing.
  void set_proof_time(ValidatorId id, std::function<Duration()> time);

  void set_network(Network network) { network_ = std::move(network); }
  // Messages between these and the rest are lost, with no closed connection to tell.
  void cut_off(const std::vector<ValidatorId>& side);
  void heal();  // Every message then takes a millisecond.
  // From now on these two have no connection, and know it.
  void unlink(ValidatorId one, ValidatorId other) { unlinked_.insert(std::minmax(one, other)); }

  std::optional<ValidatorId> leader() const;  // The newest, if it is ready.
  // Runs the loop until every validator that is up is ready.
  [[nodiscard]] bool run_until_ready(Duration limit = std::chrono::seconds(10));

  // `done` runs in a later task, or never if the validator is down or dies first.
  void request(ValidatorId id, net::HttpRequest request, Callback<net::HttpResponse> done);
  void call(ValidatorId id, const protocol::Call& call, Callback<protocol::Reply> done);

 private:
  class Host;

  void send(ValidatorId from, ValidatorId to, SharedBytes message) override;
  bool reaches(ValidatorId from, ValidatorId to) const override {
    return is_up(to) && !unlinked_.contains(std::minmax(from, to));
  }
  void deliver(ValidatorId to, Duration delay, Callback<Node&> event);

  pledger::testing::VirtualLoop& loop_;
  ledger::LedgerId ledger_;
  Network network_;
  std::set<std::pair<ValidatorId, ValidatorId>> unlinked_;
  std::vector<std::unique_ptr<Host>> hosts_;
};

}  // namespace pledger::validator::testing
