// What the number of members costs a validator and a wallet, in CPU time, bytes and memory.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "../meters.h"
#include "consortium/act_check.h"
#include "consortium/governance.h"
#include "consortium/test_genesis.h"
#include "contracts/pool/wallet/state_of.h"
#include "ledger/ledger.h"
#include "ledger/next_seal.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"
#include "wallet/sync/bookmark.h"
#include "wallet/sync/chain.h"
#include "wallet/sync/commons.h"

namespace pledger {
namespace {

using namespace consortium;

double milliseconds_of(const auto& work) {
  const Stopwatch watch;
  work();
  return 1e3 * watch.cpu_seconds();
}

TestGenesis genesis_of(size_t banks, size_t members) {
  TestConsortium consortium;
  for (size_t id = 0; id < members; ++id) {
    consortium.members.push_back({fmt::format("member-{}", id),
                                  id < banks ? notes::Role::bank : notes::Role::exporter,
                                  {id < banks ? 1000 : 0}});
  }
  return make_test_genesis({.name = "many", .test = true}, consortium, 4).value();
}

Admit firms(size_t count) {
  Admit admit;
  while (admit.members.size() < count) {
    admit.members.push_back(enrolment_of(fmt::format("firm {} of {}", admit.members.size(), count),
                                         notes::Role::exporter,
                                         spending_key(notes::random_seed())));
  }
  return admit;
}

class Consortium {
 public:
  Consortium(size_t banks, size_t members) : banks_(banks), founded_(genesis_of(banks, members)) {
    const ledger::Sealed genesis = ledger_.found(founded_.genesis.founding).value();
    fmt::print("a wallet reads the genesis in {:.0f} ms\n",
               milliseconds_of([&] { read(chain_, genesis); }));
    const Stopwatch watch;
    bank_.meet(chain_.last()->registry());
    fmt::print("a bank meets every member in {:.2f} s, with {:.2f} s of CPU\n", watch.seconds(),
               watch.cpu_seconds());
    exporters_chain_ = chain_;
    exporters_chain_.abridge_for(address_of(viewing_key(key(banks_))));
    exporter_.meet(exporters_chain_.last()->registry());
    save_and_load("a bank", *chain_.last());
    save_and_load("an exporter", *exporters_chain_.last());
    save_and_load("a wallet that shares", *chain_.last(),
                  std::make_shared<wallet::Commons>(*chain_.last()));
    fmt::print("{:<14}{:>12}{:>14}{:>13}{:>13}{:>11}\n", "act", "seal bytes", "validator ms",
               "exporter ms", "bank ms", "review ms");
  }

  void enact(const char* label, const Measure& measure) {
    const wallet::SharedSeal head = chain_.last();
    const PublicView view{head->fields, pool::state_of(*head)};
    const Proposal proposal = propose(view, measure).value();
    ledger::Act act;
    const double review_ms = milliseconds_of(
        [&] { act.motion = review(view, proposal, viewing_key(key(0))).value().motion; });
    for (notes::MemberId bank = 0; bank <= banks_ / 2; ++bank)
      act.endorsements.push_back(ledger::endorse(id_, act.motion, governor_of(key(bank))));
    const ledger::Prepared prepared = ledger::prepare(id_, act).value();
    ledger::Sealed sealed;
    const double validator_ms = milliseconds_of([&] {
      ledger_.apply({&prepared, 1});
      sealed = ledger_.seal({}, 0).value();
    });
    const double exporter_ms = milliseconds_of([&] {
      read(exporters_chain_, sealed);
      exporter_.meet(exporters_chain_.last()->registry());
    });
    const double bank_ms = milliseconds_of([&] {
      read(chain_, sealed);
      bank_.meet(chain_.last()->registry());
    });
    fmt::print("{:<14}{:>12}{:>14.2f}{:>13.2f}{:>13.2f}{:>11.1f}\n", label,
               ledger::size_of(sealed.files), validator_ms, exporter_ms, bank_ms, review_ms);
  }

  void cut_checkpoint(const char* when) const {
    fmt::print("a checkpoint and its hash hold up a validator for {:.2f} ms {}\n",
               milliseconds_of([&] { hash_of(ledger_.checkpoint()); }), when);
  }

  void copy_state() const {
    ledger::SealHeader header = ledger_.head();
    ledger::NextSeal seal(header.format, ledger_.sealed_frontier());
    fmt::print("a seal's copy of the state holds it up for {:.0f} ms\n", milliseconds_of([&] {
                 seal.close(header, {}, {}, {},
                            ledger::SharedState{.fields = ledger_.sealed_fields()});
               }));
  }

 private:
  notes::SpendingKey key(notes::MemberId id) const { return spending_key(founded_.seeds[id]); }

  void save_and_load(const char* who, const wallet::SealView& seal,
                     const std::shared_ptr<wallet::Commons>& commons = {}) const {
    testing::VirtualLoop loop;
    wallet::Store store(loop, loop, std::make_shared<wallet::MemoryStorage>());
    wallet::Bookmark bookmark(store, commons);
    PLEDGER_CHECK(bookmark.load(id_).has_value());
    bookmark.advance(seal);
    bookmark.set_waypoint(seal);
    bookmark.save();
    const double load_ms = milliseconds_of(
        [&] { PLEDGER_CHECK(wallet::Bookmark(store, commons).load(id_).value() != nullptr); });
    fmt::print("{} stores {} bytes of fields, and loads them in {:.2f} ms\n", who,
               encoded_size(store.list("sync.fields").value()), load_ms);
  }

  static void read(wallet::Chain& chain, const ledger::Sealed& sealed) {
    auto scan = ledger::read_packed_scan(sealed.header, sealed.files.front(), nullptr);
    PLEDGER_CHECK(chain.extend({sealed.header, std::move(scan.value())}).has_value());
  }

  const notes::MemberId banks_;
  const TestGenesis founded_;
  const ledger::LedgerId id_ = id_of(founded_.genesis.charter);
  ledger::MemorySpentSet spent_;
  ledger::Ledger ledger_{id_, spent_};
  wallet::Chain chain_{id_, nullptr, check_acts};
  wallet::Chain exporters_chain_ = chain_;
  notes::Scanner bank_{viewing_key(key(0)), 0};
  notes::Scanner exporter_{viewing_key(key(banks_)), banks_};
};

}  // namespace
}  // namespace pledger

int main(int argc, char** argv) {
  using namespace pledger;
  size_t banks = 200;
  size_t members = 30'200;
  CLI::App app("Measures acts on a ledger with many members");
  app.add_option("--banks", banks)->check(CLI::Range(1, 500));
  app.add_option("--members", members)->check(CLI::Range(1000, 1'000'000));
  CLI11_PARSE(app, argc, argv);

  Consortium consortium(banks, members);
  consortium.enact("admit 1", firms(1));
  consortium.enact("admit 1,000", firms(1000));
  consortium.enact("suspend", SetSuspended{"member-999"});
  consortium.enact("freeze", SetFrozen{});
  consortium.cut_checkpoint("after a change of members");
  consortium.cut_checkpoint("otherwise");
  consortium.copy_state();
}
