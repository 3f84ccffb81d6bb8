// For tests of contracts: a founded ledger in memory, which keeps every seal and the whole tree.
#pragma once

#include <map>

#include "consortium/governance.h"
#include "consortium/test_genesis.h"
#include "ledger/ledger.h"
#include "ledger/validator_set.h"
#include "proof/mock.h"

namespace pledger::consortium {

// The members of sample_consortium(), with their opening balances in cents.
inline constexpr notes::MemberId kAlder = 0;  // A bank with 900,000 of room left.
inline constexpr notes::MemberId kBirch = 1;  // A bank with 450,000.
inline constexpr notes::MemberId kCedar = 2;  // A bank with 250,000.
inline constexpr notes::MemberId kMill = 3;   // An exporter: 70,000 of room, 30,000 drawn.
inline constexpr notes::MemberId kPress = 4;  // An exporter: 50,000 of room.
TestConsortium sample_consortium(uint16_t pieces = 1);
ledger::Charter sample_charter();

struct Piece {
  notes::HeldNote held;
  pool::Balances balances;
};

// All that a member learns from its viewing key and the seals.
struct Restored {
  pool::Balances balances;  // By adding up the changes.
  std::map<notes::PieceId, Piece> unspent;
  std::vector<pool::Effects> history;
};

// A row whose tag names a member.
struct Sighting {
  ledger::Position position = 0;
  notes::MemberId sender = 0;
  const ledger::ScanRow* row = nullptr;
  const ledger::DetailRow* detail = nullptr;
};

class TestLedger {
 public:
  explicit TestLedger(const TestConsortium& consortium = sample_consortium());
  explicit TestLedger(TestGenesis genesis);
  explicit TestLedger(ledger::Format founded_in);

  const ledger::LedgerId& id() const { return id_; }
  const TestGenesis& genesis() const { return genesis_; }
  const std::vector<ledger::Seal>& seals() const { return seals_; }
  const ledger::Fields& fields() const { return ledger_->sealed_fields(); }
  const pool::State::Ptr& state() const { return state_; }
  PublicView view() const { return {fields(), state_}; }
  PublicView present_view() const { return {fields(), state_, unix_time_ms_}; }
  const proof::Prover& prover() const { return prover_; }
  ledger::Footing anchor() const {
    return {{ledger_->head().number, ledger_->head().root}, ledger_->format()};
  }

  notes::SpendingKey key(notes::MemberId member) const;
  void add_seed(const notes::Seed& seed) { genesis_.seeds.push_back(seed); }
  std::vector<Sighting> scan(notes::MemberId member) const;
  Restored restore(notes::MemberId member) const;
  // With its path under anchor().
  notes::Input input(const notes::HeldNote& held, ledger::Position position, uint16_t index) const;

  // Spends as many of the member's pieces as fit, and keeps what is left in one note.
  pool::Plan plan(notes::MemberId member, std::vector<pool::Decision> decisions) const;
  Result<ledger::Transaction> prove(notes::MemberId member, const pool::Plan& plan) const;

  // As a validator would: fails on a malformed record or a false proof.
  Result<ledger::Receipt> submit(ledger::Record record);
  // The same, without looking at proofs.
  Result<ledger::Receipt> apply(ledger::Record record);
  void seal(bool even_if_empty = false);
  // Takes a seal that was made elsewhere.
  void absorb(const ledger::SealFiles& files);
  void go_back_to(ledger::SealNumber last);
  // Goes back to the seal that the link keeps, has every bank sign the link, and begins its epoch.
  // `plan` is of no use from then on.
  void recover(const ledger::ValidatorSet& validators, ledger::SignedUpdate& link);
  void set_time(uint64_t unix_time_ms) { unix_time_ms_ = unix_time_ms; }
  // Plans, proves, submits and seals a request that must commit.
  void commit(notes::MemberId member, const pool::LedgerRequest& request);
  // Likewise for an act, which every bank signs.
  void enact(const Proposal& proposal);
  void enact(const Measure& measure) { enact(propose(present_view(), measure).value()); }
  // Gives a member a new key, with its consent. `key` takes the answer in place of the member.
  notes::MemberId renew(notes::MemberId member);
  // What a dishonest majority can do: has every bank sign any motion as the next act, and seals it.
  ledger::Verdict force(ledger::Motion motion);
  // Makes the seal that switches to the current format, as the validators would.
  void switch_format();

 private:
  void keep(const ledger::Sealed& sealed);

  TestGenesis genesis_;
  ledger::LedgerId id_;
  proof::MockProver prover_{proof::CpuCost::zero()};
  std::optional<ledger::MemorySpentSet> spent_{std::in_place};
  std::optional<ledger::Ledger> ledger_{std::in_place, id_, *spent_};
  std::vector<ledger::Seal> seals_;
  mutable std::map<notes::MemberId, uint16_t> proofs_;  // For the counters of hints.
  std::vector<ledger::TreeHash> leaves_;
  pool::State::Ptr state_;
  uint64_t unix_time_ms_ = 0;
};

}  // namespace pledger::consortium
