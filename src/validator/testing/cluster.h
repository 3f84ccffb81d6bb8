// Real Nodes on one thread, with virtual time, a network and disks in memory.
#pragma once

#include <functional>

#include "proof/mock.h"
#include "protocol/call.h"
#include "store/memory_file_system.h"
#include "testing/virtual_loop.h"
#include "validator/node.h"

namespace pledger::validator::testing {

// A test charter whose validators each have an operator of their own.
struct Operators {
  ledger::Charter charter;
  std::vector<Secrets> secrets;
};
Operators make_operators(size_t validators, uint32_t verifiers = 2);

class Cluster {
 public:
  // How long a message takes, or nothing if it is lost.
  using Network =
      std::function<std::optional<Duration>(ValidatorId from, ValidatorId to, ByteView)>;

  // Makes each validator's first disk, and starts them all. `founding` binds `operators.charter`.
  Cluster(pledger::testing::VirtualLoop& loop, Operators operators, ledger::Motion founding,
          const Policy& policy = {});
  ~Cluster();

  ValidatorId size() const { return machines_.size(); }
  const ledger::Genesis& genesis() const { return *genesis_; }
  const ledger::LedgerId& ledger() const { return ledger_; }
  const Secrets& secrets(ValidatorId id) const { return secrets_[id]; }

  void start(ValidatorId id);
  // Peers notice at once. For a power cut, follow it with `disk(id).cut_power`.
  void kill(ValidatorId id);
  void pause(ValidatorId id);
  void resume(ValidatorId id);
  void set_calendar_error(ValidatorId id, std::chrono::milliseconds error);  // Until it restarts.
  bool is_up(ValidatorId id) const;
  store::MemoryFileSystem& disk(ValidatorId id);
  // For its next start. Every validator begins with a MockVerifier that costs nothing.
  void set_verifier(ValidatorId id, const proof::Verifier& verifier);
  // How long a check that starts now takes to finish, its queue included. It starts as nothing.
  void set_proof_time(ValidatorId id, std::function<Duration()> time);

  void set_network(Network network) { network_ = std::move(network); }
  // Messages between these and the rest are lost, with no closed connection to tell.
  void cut_off(const std::vector<ValidatorId>& side);
  void heal();  // Every message then takes a millisecond.

  Node& node(ValidatorId id);                 // It must be up.
  std::optional<ValidatorId> leader() const;  // The one that is ready in the highest term.
  // Runs the loop until every validator that is up is ready.
  [[nodiscard]] bool run_until_ready(Duration limit = std::chrono::seconds(10));

  // `done` runs in a later task, or never if the validator is down or dies first.
  void request(ValidatorId id, net::HttpRequest request, Callback<net::HttpResponse> done);
  void call(ValidatorId id, const protocol::Call& call, Callback<protocol::Reply> done);

 private:
  class Machine;

  pledger::testing::VirtualLoop& loop_;
  std::shared_ptr<const ledger::Genesis> genesis_;
  ledger::LedgerId ledger_;
  std::vector<Secrets> secrets_;
  Policy policy_;
  proof::MockVerifier verifier_{proof::CpuCost{}};
  Network network_;
  std::vector<std::unique_ptr<Machine>> machines_;
};

}  // namespace pledger::validator::testing
