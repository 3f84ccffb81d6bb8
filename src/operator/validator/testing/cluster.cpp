#include "validator/testing/cluster.h"

#include "base/check.h"
#include "protocol/envelope.h"
#include "protocol/routes.h"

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

// A machine's process, and its pool of verifiers.
class Cluster::Host final : public Workers {
 public:
  void run(Task check) override { process->after(proof_time(), std::move(check)); }

  std::function<Duration()> proof_time = [] { return Duration{}; };
  std::optional<pledger::testing::VirtualProcess> process;

  // A thread of that process, which a disk can hold up.
  struct DiskThread final : Workers {
    explicit DiskThread(Host& its_host) : host(its_host) {}
    void run(Task work) override {
      hangs ? held.push_back(std::move(work)) : host.process->run(std::move(work));
    }

    Host& host;
    bool hangs = false;
    std::vector<Task> held;
  };
  std::array<DiskThread, 3> disk_threads{DiskThread(*this), DiskThread(*this), DiskThread(*this)};
};

Cluster::Cluster(pledger::testing::VirtualLoop& loop, Operators operators, ledger::Motion founding,
                 const Policy& policy)
    : Machines(std::make_shared<const ledger::Genesis>(std::move(operators.charter),
                                                       std::move(founding)),
               std::move(operators.secrets), policy),
      loop_(loop),
      ledger_(ledger::id_of(genesis().charter)) {
  heal();
  for (const ValidatorId id : all()) {
    hosts_.push_back(std::make_unique<Host>());
    start(id);
  }
}

// The nodes go before the processes that they run on.
Cluster::~Cluster() {
  for (const ValidatorId id : all()) stop_node(id);
}

void Cluster::send(ValidatorId from, ValidatorId to, SharedBytes message) {
  const std::optional<Duration> delay = network_(from, to, *message);
  if (!delay || !reaches(from, to)) return;
  deliver(to, *delay,
          [from, message = std::move(message)](Node& peer) { peer.receive(from, *message); });
}

void Cluster::deliver(ValidatorId to, Duration delay, Callback<Node&> event) {
  if (!is_up(to)) return;
  hosts_[to]->process->after(delay,
                             [this, to, event = std::move(event)]() mutable { event(node(to)); });
}

ValidatorId Cluster::add_joiner(const Secrets& secrets) {
  hosts_.push_back(std::make_unique<Host>());
  return add_machine(secrets);
}

void Cluster::start(ValidatorId id) {
  PLEDGER_CHECK(!is_up(id));
  auto& one = hosts_[id]->process.emplace(loop_);
  auto& [log, replay, archive] = hosts_[id]->disk_threads;
  start_node(id, {one, one, one, *hosts_[id], log, replay, archive, archive, one});
}

void Cluster::set_hanging(ValidatorId id, Thread which, bool hangs) {
  Host::DiskThread& thread = hosts_[id]->disk_threads[static_cast<size_t>(which)];
  thread.hangs = hangs;
  for (Task& work : std::exchange(thread.held, {})) thread.run(std::move(work));
}

void Cluster::kill(ValidatorId id) {
  stop_node(id);
  hosts_[id]->process.reset();
  for (const ValidatorId peer : all()) {
    deliver(peer, kDelay, [id](Node& node) { node.connection_closed(id); });
  }
}

void Cluster::pause(ValidatorId id) { hosts_[id]->process->pause(); }

void Cluster::set_calendar_error(ValidatorId id, std::chrono::milliseconds error) {
  hosts_[id]->process->set_calendar_error(error);
}

void Cluster::resume(ValidatorId id) { hosts_[id]->process->resume(); }

void Cluster::set_proof_time(ValidatorId id, std::function<Duration()> time) {
  hosts_[id]->proof_time = std::move(time);
}

void Cluster::cut_off(const std::vector<ValidatorId>& side) {
  network_ = [side](ValidatorId from, ValidatorId to, ByteView) {
    const bool together = std::ranges::count(side, from) == std::ranges::count(side, to);
    return together ? std::optional(kDelay) : std::nullopt;
  };
}

void Cluster::heal() { cut_off({}); }

std::optional<ValidatorId> Cluster::leader() const {
  const std::optional<ValidatorId> newest = newest_leader();
  return newest && status(*newest).serving ? newest : std::nullopt;
}

bool Cluster::run_until_ready(Duration limit) {
  const auto is_ready = [this](ValidatorId id) { return !is_up(id) || status(id).ready; };
  for (const Instant deadline = loop_.now() + limit; loop_.now() < deadline;) {
    if (leader() && std::ranges::all_of(all(), is_ready)) return true;
    loop_.run_for(10 * kDelay);
  }
  return false;
}

void Cluster::request(ValidatorId id, net::HttpRequest request, Callback<net::HttpResponse> done) {
  deliver(id, {}, [request = std::move(request), done = std::move(done)](Node& node) mutable {
    node.handle(request, [done = std::move(done)](net::HttpReply reply) mutable {
      done(as_received(std::move(reply)));
    });
  });
}

void Cluster::call(ValidatorId id, const protocol::Call& call, Callback<protocol::Reply> done) {
  auto sealed = protocol::encrypt_call(ledger_, crypto::exchange_key(secrets(id).envelope), call);
  request(
      id, {.method = "POST", .target = protocol::call_path(id), .body = sealed.envelope},
      [key = sealed.reply_key, done = std::move(done)](const net::HttpResponse& response) mutable {
        done(protocol::open_reply(key, response.body).value());
      });
}

}  // namespace pledger::validator::testing
