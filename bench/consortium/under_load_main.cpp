// Governs, or runs auctions, on the cluster of a running `pledger bench --dir DIR`, whose report
// then shows what that did to the pool's traffic. Only members that it admits itself take part.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>

#include "base/check.h"
#include "cluster/endpoints.h"
#include "cluster/layout.h"
#include "consortium/act_check.h"
#include "consortium/governance.h"
#include "contracts/auction/rules/relation.h"
#include "contracts/pool/wallet/state_of.h"
#include "net/worker_pool.h"
#include "proof/mock.h"
#include "wallet/store/memory_storage.h"
#include "wallet/sync/follower.h"

namespace pledger {
namespace {

using namespace consortium;
using Clock = std::chrono::steady_clock;
using ledger::Verdict;

// Blocking calls to the ledger, with every founder's seed at hand.
class Meddler {
 public:
  explicit Meddler(const cluster::Layout& layout)
      : seeds_(layout.read_seeds().value()),
        validators_(wallet::Client::Validators::of(layout.charter())),
        transport_(
            wallet::open_https_transport(loop_, cluster::endpoints_of(layout, "office").value())),
        client_(loop_, *transport_, validators_) {
    const notes::ViewingKey nobody = notes::viewing_key(notes::spending_key(notes::random_seed()));
    loop_.call([&] {
      follower_ = wallet::Follower::open({loop_, workers_, client_, store_, consortium::check_acts},
                                         validators_->ledger, nobody, {})
                      .value();
    });
  }
  ~Meddler() {
    loop_.stop();
    workers_.stop();
  }

  wallet::SharedSeal head() {
    std::promise<wallet::SharedSeal> seal;
    loop_.call([&] { follower_->catch_up([&] { seal.set_value(follower_->head()); }); });
    return seal.get_future().get();
  }

  // Sends all at once.
  std::vector<Verdict> submit(const std::vector<ledger::Record>& records) {
    std::vector<std::promise<Verdict>> promises(records.size());
    loop_.call([&] {
      for (size_t i = 0; i < records.size(); ++i) {
        client_.submit(records[i], [&, i](const protocol::Reply& reply) {
          PLEDGER_CHECK(reply.answer == protocol::Answer::judged);
          promises[i].set_value(reply.receipt.verdict);
        });
      }
    });
    std::vector<Verdict> verdicts(records.size());
    std::ranges::transform(promises, verdicts.begin(),
                           [](auto& one) { return one.get_future().get(); });
    return verdicts;
  }

  void enact(const Measure& measure) {
    const wallet::SharedSeal before = head();
    const PublicView view{before->fields, pool::state_of(*before)};
    ledger::Act act{motion_of(view, propose(view, measure).value()).value()};
    for (const notes::Member& member : before->registry().members()) {
      if (member.role != notes::Role::bank) continue;
      act.endorsements.push_back(
          ledger::endorse(validators_->ledger, act.motion, governor_of(key(member.id))));
    }
    submit({act});
    const wallet::SharedSeal after = head();
    PLEDGER_CHECK(is_enacted({after->fields, pool::state_of(*after)}, act.motion));
    fmt::print("{}, at about position {}\n", act.motion.title, after->header.end);
  }

  notes::MemberId admit(notes::Role role) {
    const auto id = static_cast<notes::MemberId>(seeds_.size());
    seeds_.push_back(notes::random_seed());
    enact(Admit{{enrolment_of(fmt::format("newcomer-{}", id), role, key(id))}});
    return id;
  }

  ledger::Transaction prove(const wallet::SealView& seal, notes::MemberId member,
                            const auction::Lot& lot, const auction::Move& move) const {
    const auto witness = auction::make_witness(seal.registry(), key(member), lot, move).value();
    const auto statement = witness.statement(validators_->ledger, seal.anchor()).value();
    return {statement, proof::MockProver(proof::CpuCost::zero())
                           .prove(validators_->ledger, statement, witness)
                           .value()};
  }

 private:
  notes::SpendingKey key(notes::MemberId id) const { return notes::spending_key(seeds_.at(id)); }

  std::vector<notes::Seed> seeds_;
  std::shared_ptr<const wallet::Client::Validators> validators_;
  net::EventLoop loop_{"meddler"};
  net::WorkerPool workers_{"scan", 1};
  std::unique_ptr<wallet::Transport> transport_;
  wallet::Client client_;
  wallet::Store store_{loop_, workers_, std::make_shared<wallet::MemoryStorage>()};
  std::unique_ptr<wallet::Follower> follower_;
};

// Rounds of ten lots, each with five bids at once for three places.
void run_auctions(Meddler& meddler, Clock::time_point end) {
  constexpr uint32_t kLots = 10;
  constexpr uint32_t kCap = 3;
  meddler.enact(Deploy{auction::kRelation});
  const notes::MemberId seller = meddler.admit(notes::Role::exporter);
  std::array<notes::MemberId, 5> banks{};
  std::ranges::generate(banks, [&] { return meddler.admit(notes::Role::bank); });

  uint32_t invoices = 0;
  for (; Clock::now() < end; invoices += kLots) {
    const wallet::SharedSeal seal = meddler.head();
    std::vector<ledger::Record> listings;
    std::vector<ledger::Record> bids;
    for (uint32_t i = 0; i < kLots; ++i) {
      const auction::Lot lot{seller, std::to_string(invoices + i), {100'000}, kCap};
      listings.emplace_back(meddler.prove(*seal, seller, lot, auction::List{}));
      for (const auto bank : banks)
        bids.emplace_back(meddler.prove(*seal, bank, lot, auction::Bid{{425}}));
    }
    meddler.submit(listings);
    const std::vector<Verdict> verdicts = meddler.submit(bids);
    for (uint32_t i = 0; i < kLots; ++i) {
      const auto of_lot = std::span(verdicts).subspan(i * banks.size(), banks.size());
      PLEDGER_CHECK(std::ranges::count(of_lot, Verdict::committed) == kCap);
      PLEDGER_CHECK(std::ranges::count(of_lot, Verdict::transcript_failed) == banks.size() - kCap);
    }
  }
  fmt::print("{} auctions: in each, {} bids committed and the rest got retry\n", invoices, kCap);
}

void run(const std::filesystem::path& folder, const std::string& mode, std::chrono::seconds span) {
  Meddler meddler(cluster::Layout::open(folder).value());
  const ledger::Position idle = meddler.head()->header.end;
  while (meddler.head()->header.end == idle) std::this_thread::sleep_for(std::chrono::seconds(1));
  const Clock::time_point end = Clock::now() + span;
  if (mode == "auctions") return run_auctions(meddler, end);
  // Acts that spoil proofs come once the traffic is steady.
  if (mode != "admit") std::this_thread::sleep_for(span / 2);
  if (mode == "freeze") return meddler.enact(SetFrozen{});
  if (mode == "suspend") {
    const notes::MemberId member = meddler.admit(notes::Role::exporter);
    return meddler.enact(SetSuspended{meddler.head()->registry().find(member)->name});
  }
  for (; Clock::now() < end; std::this_thread::sleep_for(std::chrono::seconds(1)))
    meddler.admit(notes::Role::exporter);
}

}  // namespace
}  // namespace pledger

int main(int argc, char** argv) {
  CLI::App app("Governs or runs auctions beside a benchmark, once its traffic starts");
  std::filesystem::path folder;
  std::string mode;
  unsigned seconds = 10;
  app.add_option("dir", folder, "The benchmark's --dir")->required();
  app.add_option("mode", mode)
      ->required()
      ->check(CLI::IsMember({"admit", "suspend", "freeze", "auctions"}));
  app.add_option("--seconds", seconds, "For how long to admit or to auction");
  CLI11_PARSE(app, argc, argv);
  pledger::run(folder, mode, std::chrono::seconds(seconds));
}
