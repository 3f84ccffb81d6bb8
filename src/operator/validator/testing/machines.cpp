#include "validator/testing/machines.h"

#include <numeric>

#include "base/check.h"
#include "crypto/random.h"
#include "validator/messages.h"
#include "validator/storage.h"

namespace pledger::validator::testing {

std::pair<ledger::ValidatorInfo, Secrets> make_validator(size_t number) {
  const Secrets secrets{crypto::random_key(), crypto::random_key()};
  return {{"validator-" + std::to_string(number), "operator-" + std::to_string(number),
           crypto::Signer(secrets.signer).key(), crypto::exchange_key(secrets.envelope)},
          secrets};
}

Operators make_operators(size_t validators, uint32_t verifiers) {
  Operators operators{{.name = "test", .test = true, .verifiers = verifiers}};
  operators.charter.nonce = crypto::random<decltype(operators.charter.nonce)>();
  for (size_t id = 0; id < validators; ++id) {
    const auto [info, secrets] = make_validator(id);
    operators.secrets.push_back(secrets);
    operators.charter.validators.push_back(info);
  }
  return operators;
}

class Machines::Link final : public Transport {
 public:
  Link(Machines& machines, ValidatorId self) : machines_(machines), self_(self) {}

  void send(ValidatorId to, SharedBytes message) override {
    machines_.send(self_, to, std::move(message));
  }
  bool reaches(ValidatorId peer) const override { return machines_.reaches(self_, peer); }
  bool is_up_to_date(ValidatorId peer) const override {
    const auto& all = machines_.machines_;
    return reaches(peer) && !all[self_].has_old_links && !all[peer].has_old_links;
  }
  size_t queued_bytes(ValidatorId) const override { return 0; }
  // Nothing is kept, which is the worst that can happen to a real machine's file.
  void follow(const ledger::SharedSet&) override {}

 private:
  Machines& machines_;
  ValidatorId self_;
};

Machines::Machines(std::shared_ptr<const ledger::Genesis> genesis, std::vector<Secrets> secrets,
                   const Policy& policy)
    : genesis_(std::move(genesis)), secrets_(std::move(secrets)), policy_(policy) {
  store::MemoryFileSystem first_disk;
  PLEDGER_CHECK(init_storage(first_disk, *genesis_, verifier_).has_value());
  while (machines_.size() < secrets_.size()) {
    machines_.push_back({first_disk, &verifier_, std::make_unique<Link>(*this, size())});
  }
}

Machines::~Machines() = default;

std::vector<ValidatorId> Machines::all() const {
  std::vector<ValidatorId> ids(size());
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

Node& Machines::node(ValidatorId id) const {
  PLEDGER_CHECK(is_up(id));
  return *machines_[id].node;
}

void Machines::set_verifier(ValidatorId id, const proof::Verifier& verifier) {
  machines_[id].verifier = &verifier;
}

std::optional<ValidatorId> Machines::newest_leader() const {
  std::optional<ValidatorId> newest;
  order::Term newest_term = 0;
  for (const ValidatorId id : all()) {
    if (!is_up(id)) continue;
    const order::Status order = status(id).order;
    if (order.role != order::Role::leader || order.term < newest_term) continue;
    newest = id;
    newest_term = order.term;
  }
  return newest;
}

ValidatorId Machines::add_machine(const Secrets& secrets) {
  secrets_.push_back(secrets);
  machines_.push_back({{}, &verifier_, std::make_unique<Link>(*this, size())});
  return size() - 1;
}

bool Machines::can_start(ValidatorId id) {
  ledger::SharedSet& own = machines_[id].validators;
  for (const ValidatorId peer : all()) {
    if (id < genesis_->charter.validators.size() || own) return true;
    if (is_up(peer) && id < status(peer).validators->ever().size()) own = status(peer).validators;
  }
  return own != nullptr;
}

Setup Machines::setup_of(ValidatorId id) const {
  const Parts& machine = machines_[id];
  return {genesis_, id, secrets_[id], policy_, machine.certificate_expiry, machine.validators};
}

void Machines::start_node(ValidatorId id, const Threads& threads) {
  PLEDGER_CHECK(!is_up(id) && can_start(id));
  Parts& machine = machines_[id];
  store::FileSystem& disk = machine.front != nullptr ? *machine.front : machine.disk;
  machine.node =
      std::make_unique<Node>(setup_of(id), Ports{threads, *machine.link, disk, *machine.verifier});
}

}  // namespace pledger::validator::testing
