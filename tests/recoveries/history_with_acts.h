#pragma once

#include "consortium/governance.h"
#include "recoveries/line.h"

namespace pledger::service::recoveries {

// A line whose banks pass acts, and whose paybacks are as long as the wallet takes them.
struct GovernedLine : Line {
  using Line::Line;

  void enact(const consortium::Measure& measure) {
    bank.ledger.enact(measure);
    loop.run_for(3s);
  }
  // The bank takes all of it up.
  void raise(int64_t units) {
    auto& ledger = bank.ledger;
    const notes::Amount amount{100 * units};
    auto proposal =
        propose(ledger.present_view(), consortium::Raise{amount, {}, {"alder"}}).value();
    const auto opening =
        take_up(ledger.present_view(), proposal, ledger.key(consortium::kAlder), amount);
    std::get<consortium::Raise>(proposal.measure).openings = {
        pool::prove(ledger.prover(), *ledger.state(), opening.value()).value()};
    ledger.enact(proposal);
    loop.run_for(3s);
  }
  // Pays off the invoices, or as many of the first as one wire can name. Its reference is as long
  // as it can then be.
  json longest_wire(const std::string& start_of_ref, std::vector<std::string> invoices) {
    for (; !invoices.empty(); invoices.pop_back()) {
      const json details{{"wired", std::to_string(4 * invoices.size())}, {"invoices", invoices}};
      for (std::string ref = start_of_ref + std::string(notes::kMaxRefBytes, 'X');
           ref.size() > start_of_ref.size(); ref.pop_back()) {
        if (ref.size() > notes::kMaxRefBytes) continue;
        const json order{
            {"operation", "pay"}, {"ref", ref}, {"counterparty", "mill"}, {"details", details}};
        const json answer = bank.call("enterer", "POST /v1/requests?wait=30", order).json();
        if (answer.dump().find("too long") == std::string::npos) return answer;
      }
    }
    return {};
  }
  void end_patience() {
    loop.set_clock_error(24h);
    loop.run_for(90s);
  }
  // As "operation ref".
  static std::set<std::string> dropped_at(Party& party) {
    std::set<std::string> all;
    for (const json listed = party.get("/v1/recovery?after=0"); const json& loss : listed["lost"]) {
      if (loss["kind"] == "dropped")
        all.insert(loss.value("operation", "") + " " + loss.value("ref", ""));
    }
    return all;
  }
};

// A recovery loses requests and the acts between them. The banks pass those again before the
// members confirm, while they ask again, long afterwards or never.
class HistoryWithActs : public GovernedLine {
 public:
  explicit HistoryWithActs(uint64_t seed) : GovernedLine(seed), dice_(seed) {}

  void play() {
    for (size_t left = below(9); left > 0; --left) lend_one();
    std::vector<ledger::SealNumber> seals{now()};
    for (int step = 0; step < 14; ++step) {
      below(3) == 0 ? govern() : ask(std::to_string(step));
      seals.push_back(now());
    }
    loop.run_for(60s);
    const ledger::SealNumber kept = seals[below(seals.size() * 2 / 3)];
    const std::array before{Books(bank), Books(mill)};
    SCOPED_TRACE("Before: " + mill.story());
    recover(kept);
    std::erase_if(acts_, [&](const Act& act) { return act.seal <= kept; });

    const auto when = When(below(4));
    SCOPED_TRACE(int(when));
    if (when == When::early) pass_again();
    const bool is_bank_first = below(2) == 0;
    for (Party* party : {is_bank_first ? &bank : &mill, is_bank_first ? &mill : &bank}) {
      party->confirm();
      if (below(2) == 0) loop.run_for(20s);
    }
    if (when == When::meanwhile) pass_again();
    if (below(4) == 0) (below(2) == 0 ? bank : mill).cut_power_and_restart();
    loop.run_for(60s);
    expect_a_stop_passes();
    if (when == When::late) pass_again();
    if (when != When::never) lift_bars();
    when == When::never ? end_patience() : void(loop.run_for(150s));

    SCOPED_TRACE("After: " + mill.story());
    expect_accounted_for(bank, before[0], /*is_all_back=*/when != When::never);
    expect_accounted_for(mill, before[1], /*is_all_back=*/when != When::never);
    expect_same(bank.loans_with("mill"), mill.loans_with("alder"));
  }

 private:
  enum class When : uint8_t { early, meanwhile, late, never };
  struct Act {
    ledger::SealNumber seal = 0;
    std::function<void()> pass;
  };
  // What a party's own requests have got, as "operation ref", and what it is owed or owes.
  struct Books {
    explicit Books(Party& party) {
      for (const json history = party.get("/v1/history?limit=1000");
           const json& entry : history.at("entries")) {
        if (entry["received"] == true || entry["ref"].is_null()) continue;
        const std::string name = entry.value("operation", "") + " " + entry.value("ref", "");
        (entry["status"] == "committed" ? commits : failures).insert(name);
        if (entry["status"] == "refused") refusals.insert(name);
      }
      for (const json all = party.get("/v1/loans?limit=1000"); const json& loan : all.at("loans"))
        loans.insert(loan["ref"].dump() + loan["outstanding"].dump() + loan["status"].dump());
    }
    std::set<std::string> commits;
    std::set<std::string> failures;
    std::set<std::string> refusals;
    std::multiset<std::string> loans;
  };

  size_t below(size_t end) { return dice_() % end; }

  void pass(const std::function<void()>& act) {
    act();
    acts_.push_back({bank.ledger.anchor().seal, act});
  }
  void pass_again() {
    for (const Act& act : acts_) {
      loop.run_for(int(below(2000)) * 1ms);
      act.pass();
    }
  }
  bool is_frozen() { return bank.ledger.state()->terms().frozen; }
  bool is_suspended(notes::MemberId id) {
    return !bank.ledger.state()->registry().find(id)->may_start_business();
  }
  void lift_bars() {
    if (is_frozen()) enact(consortium::SetFrozen{false});
    if (is_suspended(consortium::kMill)) enact(consortium::SetSuspended{"mill", false});
    if (is_suspended(consortium::kAlder)) enact(consortium::SetSuspended{"alder", false});
  }

  void govern() {
    using namespace consortium;
    const auto pass_measure = [this](const Measure& measure) {
      pass([=, this] { bank.ledger.enact(measure); });
      loop.run_for(3s);
    };
    const std::string number = std::to_string(++count_);
    const std::vector<std::function<void()>> acts{
        [&] { pass_measure(SetFrozen{!is_frozen()}); },
        [&] { pass_measure(SetFrozen{!is_frozen()}); },
        [&] { pass_measure(SetSuspended{"mill", !is_suspended(kMill)}); },
        [&] { pass_measure(SetSuspended{"alder", !is_suspended(kAlder)}); },
        [&] {  // The grant and the draw each need all of the one before.
          if (is_suspended(kAlder)) return;
          pass([this] { raise(5000); });
          to_mill("grant", "RAISED" + number, to_string(bank.on_ledger().room).c_str());
          mill.enter("draw", "MOST" + number,
                     {{"amount", to_string(mill.on_ledger().room - notes::Amount{20'000})}});
        },
        [&] {
          const auto key = notes::spending_key(notes::random_seed());
          pass_measure(Admit{{enrolment_of("firm" + number, notes::Role::exporter, key)}});
          bank.enter("grant", "NEWCOMER" + number,
                     {{"amount", "1"}, {"counterparty", "firm" + number}});
        },
        [&] {  // No request of these two members needs one of the rest.
          const std::array<Measure, 5> others{Deploy{"auction/1"}, EndPeriod{}, Lock{"press"},
                                              Retire{"birch"}, NewSum{}};
          const Measure& other = others.at(below(others.size()));
          pass([=, this] {
            const PublicView view = bank.ledger.present_view();
            const auto proposal = propose(view, other);
            if (proposal && endorse(view, *proposal, bank.ledger.key(kAlder)))
              bank.ledger.enact(*proposal);
          });
        }};
    acts[below(acts.size())]();
  }

  void lend_one() {
    const std::string ref = "INV-" + std::to_string(++count_);
    if (borrow(ref, "4", 30)["pay"]["status"] != "committed") return;
    bank.enter("accept", awaiting());
    unpaid_.insert(unpaid_.begin() + ptrdiff_t(below(unpaid_.size() + 1)), ref);
  }
  void ask(const std::string& number) {
    const std::vector<std::function<void()>> requests{
        [&] { lend_one(); },
        [&] {
          for (int count = 0; count < 3; ++count) lend_one();
        },
        [&] {
          lend_one();
          if (unpaid_.empty()) return;
          const json wire = longest_wire("W" + number, std::exchange(unpaid_, {}));
          EXPECT_EQ(wire["status"], "committed") << wire;
        },
        [&] { mill.enter("draw", "D" + number, {{"amount", below(4) == 0 ? "900000" : "3"}}); },
        [&] { mill.enter("repay", "R" + number, {{"amount", "2"}}); },
        [&] { to_mill("grant", "G" + number, "5"); },
        [&] { to_mill("cut", "C" + number, "5"); }};
    requests[below(requests.size())]();
  }

  void expect_a_stop_passes() {
    const json stop = bank.enter("stop", "HALT", {{"counterparty", "birch"}});
    EXPECT_EQ(stop["status"], "committed")
        << stop << bank.story() << bank.call("", "GET /readyz").text;
  }

  // A request that names a payment has another reference when it comes back, as a release has. The
  // loans show that it has.
  void expect_accounted_for(Party& party, const Books& before, bool is_all_back) {
    const Books after(party);
    const std::set<std::string> dropped = dropped_at(party);
    EXPECT_TRUE(party.context().wallet.pending().empty()) << party.story();
    size_t acceptances = 0;
    for (const std::string& name : before.commits) {
      EXPECT_FALSE(after.refusals.contains(name)) << name << " had committed";
      acceptances += name.starts_with("accept ") && !dropped.contains(name) ? 1 : 0;
      if (name.starts_with("accept ") || name.starts_with("release ")) continue;
      EXPECT_NE(after.commits.contains(name), dropped.contains(name)) << name;
      if (is_all_back && name.find("NEWCOMER") == std::string::npos) {
        EXPECT_TRUE(after.commits.contains(name)) << name;
      }
    }
    for (const std::string& name : before.failures) {
      EXPECT_TRUE(after.failures.contains(name) || dropped.contains(name)) << name << " had failed";
    }
    if (&party == &bank) {
      EXPECT_EQ(after.loans.size(), acceptances);
    }
    if (is_all_back) expect_same(before.loans, after.loans);
  }

  std::mt19937_64 dice_;
  std::vector<Act> acts_;
  std::vector<std::string> unpaid_;
  unsigned count_ = 0;
};

}  // namespace pledger::service::recoveries
