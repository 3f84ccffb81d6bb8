// All that surrounds the party: virtual time, the ledger, and the other members, which need no
// wallets. It writes the ledger's events into the record.
#pragma once

#include "judge/record.h"
#include "sim/dice.h"
#include "wallet/testing/fake_network.h"

namespace pledger::reference {

// Made once for a process, and the same in each.
const consortium::TestGenesis& genesis_of(const Script& script);

class World {
 public:
  World(const Script& played, Record& kept);

  void note(std::string line) { record.diary.emplace(loop.now(), std::move(line)); }
  // The newest envelope that a validator has opened was this one.
  void on_arrival(const Sending& sending);
  // Brings the record up to the last seal.
  void seal();  // Dated now, as the network dates its own.
  void read_ledger();

  // Nothing happens if an honest counterparty could not send the order now.
  void send_to_party(const Order& order);
  void set_frozen(bool is_frozen);

  const Script& script;
  Record& record;
  sim::Dice dice;
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  wallet::FakeNetwork network{loop, ledger};

 private:
  struct Arrival {
    Instant at;
    std::optional<Sending> sending;
    std::optional<ledger::Position> position;  // Once it is in the record.
  };

  bool submit(MemberId sender, const std::vector<pool::Decision>& decisions);
  std::optional<pool::LedgerRequest> request_for(const Order& order) const;
  void read_row(const consortium::Sighting& row);
  void add(Event event);

  std::map<ledger::TreeHash, Arrival> arrivals_;
  ledger::Position read_ = 0;
};

}  // namespace pledger::reference
