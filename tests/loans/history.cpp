#include "loans/history.h"

#include <fmt/format.h>

namespace pledger::loan_sim {
namespace {

using namespace std::chrono_literals;

std::string money(int64_t cents) { return to_string(notes::Amount{cents}); }

json order_for_mill(const char* operation, const std::string& ref, json details) {
  return {{"operation", operation},
          {"ref", ref},
          {"counterparty", "mill"},
          {"details", std::move(details)}};
}

json listed(TestService& office, const std::string& path) {
  const service::Response answer = office.call("viewer", "GET " + path);
  if (answer.status != 200) throw std::runtime_error(answer.text);
  return answer.json().at("requests");
}

void restart(TestService& office) {
  office.cut_power_and_restart();
  office.wait_until_ready();
}

}  // namespace

void restore(TestService& office) {
  using enum service::Role;
  office.storage = std::make_shared<wallet::MemoryStorage>();
  for (const char* name : {"viewer", "enterer", "both", "almighty", "approver"}) {
    const service::Clerk clerk{name, {view, enter, approve}, "", service::hash_token(name)};
    PLEDGER_CHECK(service::Staff::install(*office.storage, clerk).has_value());
  }
  const service::Clerk admin{
      "administrator", {administer}, "", service::hash_token("administrator")};
  PLEDGER_CHECK(service::Staff::install(*office.storage, admin).has_value());
  PLEDGER_CHECK(service::Provenance{.has_place = true}.save(*office.storage).has_value());
  restart(office);
}

consortium::TestGenesis genesis_for(uint64_t seed) {
  return consortium::TestLedger(seed % 2 == 1 ? ledger::Format::v3 : ledger::kCurrentFormat)
      .genesis();
}

History::History(uint64_t seed, bool has_servicing)
    : bank(consortium::kAlder, genesis_for(has_servicing ? 0 : seed)),
      random_(seed),
      has_servicing_(has_servicing) {
  for (TestService* office : {&bank, &copy}) {
    PLEDGER_CHECK(service::Provenance{.has_place = true}.save(*office->storage).has_value());
    restart(*office);
  }
  for (TestService* office : {&bank, &copy}) {
    if (roll(3) == 0)
      office->call("administrator", "PUT /v1/policy", {{"approval_above", "15.00"}});
  }
  bank.network.commit_time = std::chrono::milliseconds(20 + 200 * roll(3));
  mill.call("administrator", "PUT /v1/loan-policy", {{"repay_unasked", roll(2) == 0}});
  set_terms();
  for (int round = 0; round < 3; ++round) play_round();
  rest_after_all_duties();
}

std::map<std::string, std::string> History::recover() {
  const auto kept = first_seal_ + roll(int(bank.ledger.anchor().seal - first_seal_));
  for (auto& validator : bank.network.validators) validator.extra_delay = {};
  for (auto& relay : bank.network.relays) relay = {.refuses = true};
  bank.loop.run_for(5s);
  bank.network.recover(kept);
  for (auto& relay : bank.network.relays) relay = {};
  bank.loop.run_for(20s);
  std::array offices{&bank, &copy, &mill};
  std::ranges::rotate(offices, offices.begin() + roll(3));
  for (TestService* office : offices) {
    office->wait_until_ready();
    const json seen{{"last", office->call("viewer", "GET /v1/recovery").json().at("last")}};
    office->call("administrator", "POST /v1/recovery/confirm", seen);
    bank.loop.run_for(std::chrono::milliseconds(roll(5'000)));
  }
  for (int steps = 0; steps < 200; ++steps) {
    delay_validators();
    bank.loop.run_for(300ms);
  }
  rest();
  rest_after_all_duties();

  std::map<std::string, std::string> new_ids;
  const json listed = bank.call("viewer", "GET /v1/payments?limit=1000").json();
  for (const json& payment : listed.at("payments"))
    new_ids[ids_.at(payment["ref"])] = payment["id"];
  return new_ids;
}

void History::rest_after_all_duties() {
  // A wallet looks for its duties every few seconds, and one can lead to another.
  const auto entries = [this] {
    return bank.call("viewer", "GET /v1/history?limit=1").json()["entries"];
  };
  int looks = 0;
  for (json last; std::exchange(last, entries()) != entries(); rest()) {
    if (++looks > 30) throw std::runtime_error("the wallets never come to rest");
    bank.loop.run_for(8s);
  }
}

std::string History::date(int day) const {
  return to_string(pool::date_at(bank.loop.unix_time_ms(), {}) + day);
}

int History::day_of(const json& date) const {
  return pool::parse_date(date.get<std::string>()).value() -
         pool::date_at(bank.loop.unix_time_ms(), {});
}

bool History::goes_by_value_dates() const {
  return bank.ledger.state()->format() >= ledger::Format::v4;
}

void History::read_ledger() const {
  if (!stated_.empty()) return;
  std::set<uint64_t> taken;
  std::vector<std::string> past_a_gap;  // In the keys, which the booking that has it may yet fill.
  struct Booking {
    uint64_t order = 0;  // In which its wallet made it.
    std::string ref;
    bool is_payback = false;
    uint64_t key = 0;
  };
  std::vector<Booking> since_a_whole_window;
  size_t whole_windows = 0;
  const auto has_no_gap = [&] { return taken.empty() || *taken.rbegin() + 1 == taken.size(); };
  for (const pool::Effects& effects : bank.ledger.restore(consortium::kAlder).history) {
    std::vector<uint64_t> keys;
    uint64_t order = 0;
    for (const pool::NumberedKey& key : effects.keys) {
      if (key.series != pool::Series::window) continue;
      keys.push_back(key.number);
      order = key.value;
    }
    const bool is_in_turn = keys.size() != 1 || (has_no_gap() && keys.front() == taken.size());
    if (keys.size() > 1) {
      beside_a_failure_.insert(past_a_gap.begin(), past_a_gap.end());
      since_a_whole_window.clear();
      ++whole_windows;
    }
    taken.insert(keys.begin(), keys.end());
    for (const auto& [request, outcome] : effects.decisions) {
      if (outcome != pool::Outcome::committed) continue;
      if (request.operation == pool::Operation::pay)
        stated_[request.ref] = pool::unpack_details(request.details).value();
      if (keys.size() != 1) continue;
      whole_windows_[request.ref] = whole_windows;
      // A key that a dropped transaction has left free can be taken by a later one.
      const auto is_later = [&](const Booking& one) { return one.order > order; };
      const auto passed_by = std::ranges::find_if(since_a_whole_window, is_later);
      const auto first_payback =
          std::ranges::find_if(since_a_whole_window,
                               [&](const Booking& one) { return is_later(one) && one.is_payback; });
      if (first_payback != since_a_whole_window.end())
        first_on_top_[request.ref] = first_payback->ref;
      const bool is_passed = passed_by != since_a_whole_window.end();
      for (const Booking& one : std::ranges::subrange(passed_by, since_a_whole_window.end()))
        out_of_turn_[one.ref] = one.order;
      for (const Booking& one : since_a_whole_window) {
        if (one.order < order && one.key > keys.front()) with_freed_keys_.insert(request.ref);
        if (one.order > order && one.key < keys.front()) with_freed_keys_.insert(one.ref);
      }
      since_a_whole_window.push_back(
          {order, request.ref, request.operation == pool::Operation::pay, keys.front()});
      if (is_passed || !is_in_turn) out_of_turn_[request.ref] = order;
      if (is_in_turn) continue;
      past_a_gap.push_back(request.ref);
    }
    if (keys.size() > 1 || has_no_gap()) past_a_gap.clear();
  }
  beside_a_failure_.insert(past_a_gap.begin(), past_a_gap.end());
}

pool::Details History::details_of_payback(const std::string& ref) const {
  read_ledger();
  return stated_.at(ref);
}

std::string History::first_on_top_of(const std::string& ref) const {
  read_ledger();
  return first_on_top_.contains(ref) ? first_on_top_.at(ref) : ref;
}

std::optional<uint64_t> History::key_out_of_turn(const std::string& ref) const {
  read_ledger();
  return out_of_turn_.contains(ref) ? std::optional(out_of_turn_.at(ref)) : std::nullopt;
}

void History::play_round() {
  if (roll(3) == 0) set_terms();
  std::vector<std::string> undecided(payments.empty() ? 2 : roll(3));
  for (std::string& id : undecided) id = ask_for_a_loan();
  rest();
  for (int steps = 2 + roll(has_servicing_ ? 12 : 7); steps > 0 || !undecided.empty(); --steps) {
    TestService& office = roll(2) == 0 ? bank : copy;
    if (has_servicing_) delay_validators();
    if (undecided.empty() || roll(3) == 0) {
      has_servicing_&& roll(3) > 0 ? do_servicing(office) : act(office);
    } else {
      const Loan& loan = payments.at(undecided.back());
      json details{{"value_date", date(loan.value_date)}};
      if (loan.is_opened) details["opening"] = true;
      enter(office, order_for_mill("accept", loan.id, details));
      undecided.pop_back();
    }
    if (roll(2) == 0) bank.loop.run_for(std::chrono::milliseconds(roll(1'500)));
  }
  for (TestService* office : {&bank, &copy}) decide_held(*office);
  rest();
}

// Transactions then pass each other.
void History::delay_validators() {
  for (auto& validator : bank.network.validators)
    validator.extra_delay = std::chrono::milliseconds(roll(2) * roll(400));
}

void History::set_terms() {
  const pool::UtcOffset offset{int16_t(std::array{-12, 0, 9}.at(roll(3)) * 60)};
  terms_ = {10 + roll(60), int64_t{10} * roll(3), roll(3),
            day_of(to_string(date_at(bank.loop.unix_time_ms(), offset)))};
  enter(bank, order_for_mill("terms", fresh_ref(),
                             {{"rate", std::to_string(terms_.rate)},
                              {"late_margin", std::to_string(terms_.late_margin)},
                              {"fee", std::to_string(terms_.fee)},
                              {"utc_offset", to_string(offset)}}));
  decide_held(bank);
  rest();
}

std::string History::ask_for_a_loan() {
  Loan loan{"", 2'000 + roll(6'000), -roll(40), roll(40) - 15, terms_, payments.size()};
  if (loan.value_date < -33) loan.value_date += 40;  // It is paid out in the coming week.
  loan.goes_by_its_value_date = goes_by_value_dates();
  loan.is_opened = has_servicing_ && roll(6) == 0;
  if (loan.is_opened) {
    loan.value_date = -1 - roll(500);
    loan.terms.fee = 0;
  }
  const std::string ref = fresh_ref();
  const json answer = mill.call("enterer", "POST /v1/draw-and-pay?wait=30",
                                {{"ref", ref},
                                 {"amount", money(loan.amount)},
                                 {"counterparty", "alder"},
                                 {"details", {{"due", date(loan.due)}}}})
                          .json();
  loan.id = ids_[ref] = answer.at("pay").at("payment").at("id");
  payments[loan.id] = loan;
  return loan.id;
}

json History::new_payback() {
  Payback payback{
      .ref = fresh_ref(),
      .parts = {.principal = 1 + roll(std::array{200, 3'000, 3'000, 15'000}.at(roll(4)))},
      .is_wire = roll(5) > 0};
  json order = order_for_mill("pay", payback.ref, json::object());
  (payback.is_wire ? order["details"]["wired"] : order["amount"]) = money(payback.parts.principal);
  if (roll(3) == 0) order["details"]["value_date"] = date(payback.day.emplace(-roll(20)));
  if (roll(4) == 0) order["details"]["loan"] = payback.loan = any_of(payments).first;
  paybacks[payback.ref] = payback;
  return orders_[payback.ref] = order;
}

// It is for the first few loans in their turn, and may be out of date by its own.
json History::wire_of_what_is_owed(TestService& office) {
  const std::string first_few =
      fmt::format("GET /v1/loans?member=mill&status=open&limit={}", 1 + roll(3));
  Payback wire{.ref = fresh_ref(), .is_wire = true};
  for (const json& loan : office.call("viewer", first_few).json().value("loans", json::array()))
    wire.parts.principal += notes::parse_amount(loan["owed"].get<std::string>()).value().cents;
  paybacks[wire.ref] = wire;
  return order_for_mill("pay", wire.ref, {{"wired", money(wire.parts.principal)}});
}

void History::upload_wires(TestService& office) {
  std::string file = "ref,type,amount,to\n";
  for (int rows = 1 + roll(9); rows > 0; --rows) {
    const Payback wire{.ref = fresh_ref(),
                       .parts = {.principal = 1 + roll(roll(5) == 0 ? 20'000 : 500)},
                       .is_wire = true};
    paybacks[wire.ref] = wire;
    file += fmt::format("{},pay-wired,{},mill\n", wire.ref, money(wire.parts.principal));
  }
  const json begun =
      office.send(TestService::request_by("enterer", "POST /v1/imports", file)).json();
  if (begun.contains("id")) files_.emplace_back(&office, begun["id"]);
}

void History::act(TestService& office) {
  const int kind = orders_.empty() ? 0 : roll(19);
  if (kind >= 16) return enter(office, wire_of_what_is_owed(office));
  if (kind < 6) return enter(office, new_payback());
  if (kind < 8) return upload_wires(office);
  if (kind < 10) return enter(office, {{"operation", "reverse"}, {"ref", any_of(paybacks).first}});
  if (kind == 10) return restart(office);
  if (kind == 11) return decide_held(office);
  const Loan& loan = any_of(payments).second;
  if (kind == 12) return enter(office, {{"operation", "cancel"}, {"ref", loan.id}});
  if (kind == 13)
    return enter(office, order_for_mill("extend", fresh_ref(),
                                        {{"loan", loan.id}, {"due", date(loan.due + roll(30))}}));
  if (kind == 14 && !files_.empty() && files_.back().first == &office) {
    office.call("enterer", "POST /v1/imports/" + files_.back().second + "/retry", json::object());
    return;
  }
  json again = any_of(orders_).second;
  again["try_again"] = true;
  enter(office, again);
}

void History::do_servicing(TestService& office) {
  const auto pay = [&](Source source, int most_cents, int names, bool holds = false) {
    constexpr std::array kSums{"wired",  "from_credit",     "wired_back",
                               "waived", "waived_interest", "waived_fees"};
    Payback payback{.ref = fresh_ref(),
                    .parts = {.principal = 1 + roll(most_cents)},
                    .is_wire = true,
                    .source = source,
                    .holds_surplus = holds};
    json details{{kSums.at(size_t(source)), money(payback.parts.principal)}};
    if (holds) details["hold_surplus"] = true;
    if (roll(4) == 0) details["value_date"] = date(payback.day.emplace(-roll(20)));
    for (; names > 0; --names) {
      const std::string& id = any_of(payments).first;
      if (std::ranges::count(payback.names(), id) > 0) continue;
      payback.loan.empty() ? void(payback.loan = id) : payback.more_loans.push_back(id);
    }
    if (!payback.loan.empty()) details["loans"] = payback.names();
    paybacks[payback.ref] = payback;
    enter(office, orders_[payback.ref] = order_for_mill("pay", payback.ref, details));
  };
  const json a_loan{{"loan", any_of(payments).first}};
  const std::vector<std::function<void()>> acts{
      [&] { pay(Source::wire, 9'000, roll(4), /*holds=*/true); },
      [&] { pay(Source::wire, 9'000, 2 + roll(2)); },
      [&] { pay(Source::credit, 1'500, roll(3)); },
      [&] { pay(Source::wired_back, 1'000, 0); },
      [&] { pay(Source(int(Source::waiver) + roll(3)), roll(2) == 0 ? 30 : 200, 1 + roll(2)); },
      [&] {  // Many transactions are then on their way at once.
        for (int count = 4 + roll(12); count > 0; --count) {
          pay(Source::wire, 700, roll(4) / 3);
          bank.loop.run_for(std::chrono::milliseconds(roll(150)));
        }
      },
      [&] {
        json details = roll(2) == 0 ? a_loan : json::object();
        details.update(
            {{"new_rate", std::to_string(roll(70))}, {"value_date", date(3 - roll(25))}});
        enter(office, order_for_mill("reprice", fresh_ref(), details));
      },
      [&] {
        if (roll(3) > 0) return enter(office, order_for_mill("write-off", fresh_ref(), a_loan));
        // Its requests and its clerks' approvals are lost, and some of them are on their way.
        restore(copy);
      }};
  acts.at(roll(int(acts.size())))();
}

// Some orders are slips that the wallet turns away.
void History::enter(TestService& office, const json& order) {
  office.call(std::array{"enterer", "both", "almighty"}.at(roll(3)), "POST /v1/requests?wait=0",
              order);
}

void History::decide_held(TestService& office) {
  for (const json& view : listed(office, "/v1/approvals")) {
    json restated;
    for (const char* name : {"operation", "ref", "amount", "counterparty", "details"}) {
      if (view.contains(name)) restated[name] = view[name];
    }
    const bool rejects =
        view["operation"] != "accept" && view["operation"] != "terms" && roll(3) == 0;
    office.call("approver", rejects ? "POST /v1/approvals/reject" : "POST /v1/approvals/approve",
                {{"requests", json::array({restated})}});
  }
}

void History::rest() {
  const auto is_busy = [](TestService& office) {
    return !listed(office, "/v1/requests/pending").empty();
  };
  for (int seconds = 0; is_busy(bank) || is_busy(copy); ++seconds) {
    if (seconds == 120) throw std::runtime_error("a request stays pending");
    bank.loop.run_for(1s);
  }
  bank.loop.run_for(1s);
}

}  // namespace pledger::loan_sim
