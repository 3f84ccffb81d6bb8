// Real Nodes with disks in memory, on one thread in virtual time. A subclass gives them their
// processes and their network: Cluster scripts these for tests, and the simulator draws them by
// lot.
#pragma once

#include <deque>

#include "proof/mock.h"
#include "store/memory_file_system.h"
#include "testing/virtual_process.h"
#include "validator/node.h"

namespace pledger::validator::testing {

// A test charter whose validators each have an operator of their own.
struct Operators {
  ledger::Charter charter;
  std::vector<Secrets> secrets;
};
Operators make_operators(size_t validators, uint32_t verifiers = 2);

// Keys for a validator that is named after this number.
std::pair<ledger::ValidatorInfo, Secrets> make_validator(size_t number);

class Machines {
 public:
  ValidatorId size() const { return machines_.size(); }
  std::vector<ValidatorId> all() const;
  const ledger::Genesis& genesis() const { return *genesis_; }
  const Secrets& secrets(ValidatorId id) const { return secrets_[id]; }

  Setup setup_of(ValidatorId id) const;  // For its next start.

  bool is_up(ValidatorId id) const { return machines_[id].node != nullptr; }
  Node& node(ValidatorId id) const;  // It must be up.
  Status status(ValidatorId id) const { return node(id).status(); }
  store::MemoryFileSystem& disk(ValidatorId id) { return machines_[id].disk; }
  // For its next start. Every validator begins with a MockVerifier that costs nothing.
  void set_verifier(ValidatorId id, const proof::Verifier& verifier);
  // Its later starts reach their disk through `front`, which must outlive them.
  void set_disk_front(ValidatorId id, store::FileSystem& front) { machines_[id].front = &front; }

  // Its later starts know the validators that it knows now, as from the file beside its keys.
  void keep_known_set(ValidatorId id) { machines_[id].validators = status(id).validators; }

  // For its next start. The network here has no handshakes, so nothing refuses the certificate.
  void set_certificate_expiry(ValidatorId id, std::chrono::sys_seconds expiry) {
    machines_[id].certificate_expiry = expiry;
  }

  // Its links are those of release 0.6: it and its peers take each other for out of date.
  void set_old_links(ValidatorId id, bool are_old) { machines_[id].has_old_links = are_old; }

  Policy& policy() { return policy_; }  // For every later start.

  // Of those that think they lead, the one in the highest term.
  std::optional<ValidatorId> newest_leader() const;

 protected:
  // Makes each validator's first disk. None is up yet.
  Machines(std::shared_ptr<const ledger::Genesis> genesis, std::vector<Secrets> secrets,
           const Policy& policy);
  virtual ~Machines();

  // A machine with an empty disk for the next joiner. It can start once a node that is up knows it.
  ValidatorId add_machine(const Secrets& secrets);
  bool can_start(ValidatorId id);
  void start_node(ValidatorId id, const Threads& threads);
  void stop_node(ValidatorId id) { machines_[id].node.reset(); }

  virtual void send(ValidatorId from, ValidatorId to, SharedBytes message) = 0;
  virtual bool reaches(ValidatorId from, ValidatorId to) const = 0;

 private:
  class Link;
  struct Parts {
    store::MemoryFileSystem disk;
    const proof::Verifier* verifier = nullptr;
    std::unique_ptr<Transport> link;
    std::unique_ptr<Node> node;
    ledger::SharedSet validators;  // A joiner keeps this beside its keys.
    std::chrono::sys_seconds certificate_expiry;
    store::FileSystem* front = nullptr;
    bool has_old_links = false;
  };

  std::shared_ptr<const ledger::Genesis> genesis_;
  std::vector<Secrets> secrets_;
  Policy policy_;
  proof::MockVerifier verifier_{proof::CpuCost{}};
  std::deque<Parts> machines_;
};

}  // namespace pledger::validator::testing
