#include "validator/testing/cluster.h"

#include "base/check.h"
#include "crypto/random.h"
#include "protocol/envelope.h"
#include "protocol/routes.h"
#include "testing/virtual_process.h"
#include "validator/storage.h"

namespace pledger::validator::testing {
namespace {

constexpr Duration kDelay = std::chrono::milliseconds(1);

net::HttpResponse as_received(net::HttpReply reply) {
  net::HttpResponse response{reply.status, std::move(reply.headers)};
  for (const SharedBytes& piece : reply.body) {
    response.body.insert(response.body.end(), piece->begin(), piece->end());
  }
  return response;
}

}  // namespace

Operators make_operators(size_t validators, uint32_t verifiers) {
  Operators operators{{.name = "test", .test = true, .verifiers = verifiers}};
  operators.charter.nonce = crypto::random<decltype(operators.charter.nonce)>();
  for (size_t id = 0; id < validators; ++id) {
    const Secrets secrets{crypto::random_key(), crypto::random_key()};
    operators.secrets.push_back(secrets);
    operators.charter.validators.push_back(
        {"validator-" + std::to_string(id), "operator-" + std::to_string(id),
         crypto::Signer(secrets.signer).key(), crypto::exchange_key(secrets.envelope)});
  }
  return operators;
}

class Cluster::Machine final : public Transport, public Workers {
 public:
  Machine(Cluster& cluster, ValidatorId id)
      : verifier(&cluster.verifier_), cluster_(cluster), id_(id) {}

  void send(ValidatorId to, SharedBytes message) override {
    const std::optional<Duration> delay = cluster_.network_(id_, to, *message);
    if (!delay) return;
    cluster_.machines_[to]->deliver(*delay, [from = id_, message = std::move(message)](Node& peer) {
      peer.receive(from, *message);
    });
  }
  bool reaches(ValidatorId peer) const override { return cluster_.is_up(peer); }
  size_t queued_bytes(ValidatorId) const override { return 0; }
  // As the verifiers.
  void run(Task check) override { process->after(proof_time(), std::move(check)); }

  void deliver(Duration delay, Callback<Node&> event) {
    if (node) process->after(delay, [this, event = std::move(event)]() mutable { event(*node); });
  }

  store::MemoryFileSystem disk;
  const proof::Verifier* verifier;
  std::function<Duration()> proof_time = [] { return Duration{}; };
  std::optional<pledger::testing::VirtualProcess> process;
  std::optional<Node> node;

 private:
  Cluster& cluster_;
  ValidatorId id_;
};

Cluster::Cluster(pledger::testing::VirtualLoop& loop, Operators operators, ledger::Motion founding,
                 const Policy& policy)
    : loop_(loop),
      genesis_(std::make_shared<const ledger::Genesis>(std::move(operators.charter),
                                                       std::move(founding))),
      ledger_(ledger::id_of(genesis_->charter)),
      secrets_(std::move(operators.secrets)),
      policy_(policy) {
  heal();
  store::MemoryFileSystem first_disk;
  PLEDGER_CHECK(init_storage(first_disk, *genesis_, verifier_).has_value());
  for (ValidatorId id = 0; id < static_cast<ValidatorId>(secrets_.size()); ++id) {
    machines_.push_back(std::make_unique<Machine>(*this, id));
    disk(id) = first_disk;
    start(id);
  }
}

Cluster::~Cluster() = default;

void Cluster::start(ValidatorId id) {
  Machine& machine = *machines_[id];
  PLEDGER_CHECK(!machine.node);
  auto& one = machine.process.emplace(loop_);
  machine.node.emplace(
      Setup{genesis_, id, secrets_[id], policy_},
      Ports{
          {one, one, one, machine, one, one, one, one}, machine, machine.disk, *machine.verifier});
}

void Cluster::kill(ValidatorId id) {
  machines_[id]->node.reset();
  machines_[id]->process.reset();
  for (const auto& peer : machines_) {
    peer->deliver(kDelay, [id](Node& node) { node.connection_closed(id); });
  }
}

void Cluster::pause(ValidatorId id) { machines_[id]->process->pause(); }

void Cluster::set_calendar_error(ValidatorId id, std::chrono::milliseconds error) {
  machines_[id]->process->set_calendar_error(error);
}

void Cluster::resume(ValidatorId id) { machines_[id]->process->resume(); }

bool Cluster::is_up(ValidatorId id) const { return machines_[id]->node.has_value(); }

store::MemoryFileSystem& Cluster::disk(ValidatorId id) { return machines_[id]->disk; }

void Cluster::set_verifier(ValidatorId id, const proof::Verifier& verifier) {
  machines_[id]->verifier = &verifier;
}

void Cluster::set_proof_time(ValidatorId id, std::function<Duration()> time) {
  machines_[id]->proof_time = std::move(time);
}

void Cluster::cut_off(const std::vector<ValidatorId>& side) {
  network_ = [side](ValidatorId from, ValidatorId to, ByteView) {
    const bool together = std::ranges::count(side, from) == std::ranges::count(side, to);
    return together ? std::optional(kDelay) : std::nullopt;
  };
}

void Cluster::heal() { cut_off({}); }

Node& Cluster::node(ValidatorId id) { return machines_[id]->node.value(); }

std::optional<ValidatorId> Cluster::leader() const {
  std::optional<Status> best;
  for (const auto& machine : machines_) {
    if (!machine->node) continue;
    const Status status = machine->node->status();
    if (!status.ready || status.order.role != order::Role::leader) continue;
    if (!best || status.order.term > best->order.term) best = status;
  }
  return best ? std::optional(best->id) : std::nullopt;
}

bool Cluster::run_until_ready(Duration limit) {
  const auto is_ready = [](const auto& machine) {
    return !machine->node || machine->node->status().ready;
  };
  for (const Instant deadline = loop_.now() + limit; loop_.now() < deadline;) {
    if (leader() && std::ranges::all_of(machines_, is_ready)) return true;
    loop_.run_for(10 * kDelay);
  }
  return false;
}

void Cluster::request(ValidatorId id, net::HttpRequest request, Callback<net::HttpResponse> done) {
  machines_[id]->deliver(
      {}, [request = std::move(request), done = std::move(done)](Node& node) mutable {
        node.handle(request, [done = std::move(done)](net::HttpReply reply) mutable {
          done(as_received(std::move(reply)));
        });
      });
}

void Cluster::call(ValidatorId id, const protocol::Call& call, Callback<protocol::Reply> done) {
  auto sealed = protocol::encrypt_call(ledger_, genesis_->charter.validators[id].envelope, call);
  request(
      id, {.method = "POST", .target = protocol::call_path(id), .body = sealed.envelope},
      [key = sealed.reply_key, done = std::move(done)](const net::HttpResponse& response) mutable {
        done(protocol::open_reply(key, response.body).value());
      });
}

}  // namespace pledger::validator::testing
