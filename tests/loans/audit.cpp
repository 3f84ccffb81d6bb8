#include "loans/audit.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace pledger::loan_sim {
namespace {

int64_t cents(const std::string& text) {
  if (text.starts_with('-')) return -cents(text.substr(1));
  return text.empty() ? 0 : notes::parse_amount(text).value().cents;
}

void audit_credit(const json& entry, LineModel& line, Counts& counts) {
  if (entry["status"] != "committed") return;
  const Payback credit{
      .ref = entry["ref"],
      .loan = entry["details"]["loan"],
      .parts = {.principal = cents(entry["amount"])},
      .credit = std::string(entry["ref"]).starts_with("FEE") ? &Parts::fees : &Parts::interest};
  const Loan& loan = line.loan(credit.loan);
  insist(loan.is_covered() &&
             credit.parts.principal <= -((loan.unpaid(1) + loan.waived).*credit.credit),
         "a credit is spent only as far as it is there, and only to settle its loan", entry);
  line.book(credit);
  ++counts["credits that settled a loan"];
}

uint64_t position_of(const json& entry) { return entry.at("receipt").at("position"); }

// As the ledger has it.
Payback as_booked(const History& history, const json& entry) {
  const Payback& asked = history.paybacks.at(entry["ref"]);
  const pool::Details stated = history.details_of_payback(entry["ref"]);
  Payback booked{
      .ref = asked.ref,
      .day = asked.day,
      .loan = stated.loan ? to_string(*stated.loan) : "",
      .parts = {stated.fees.cents, stated.interest.cents, cents(entry["amount"])},
      .is_wire = stated.passing == pool::Passing::credits_too,
      .goes_by_its_day = stated.passing != pool::Passing::nothing || history.goes_by_value_dates(),
      .more_loans = asked.more_loans,
      .source = asked.source,
      .surplus = stated.surplus.cents,
      .is_of_format4 = history.goes_by_value_dates(),
      .position = position_of(entry)};
  const json shown = entry.value("details", json::object());
  insist(cents(shown.value("fees", "")) == booked.parts.fees &&
             cents(shown.value("interest", "")) == booked.parts.interest,
         "the history shows the charges that the ledger has", entry);
  if (stated.value_date)
    booked.day = asked.day.value_or(history.day_of(to_string(*stated.value_date)));
  Parts rest = booked.parts;
  for (const auto& [loan, paid] : stated.shares) {
    booked.stated.push_back(
        {to_string(loan), {paid.fees.cents, paid.interest.cents, paid.principal.cents}});
    rest = rest + Parts{-paid.fees.cents, -paid.interest.cents, -paid.principal.cents};
  }
  if (!booked.stated.empty()) booked.stated.back().second = rest;
  return booked;
}

Shares shares_in(LineModel::Split split) {
  std::erase_if(split.shares, [](const auto& share) { return share.second == Parts{}; });
  return split.shares;
}

// The ledger has taken these out of the order of their keys. They must be split as if each were
// booked alone in that order, or else in the ledger's. A transaction that failed and was planned
// again has lost its place in both, so one that took a key which had come free may stand anywhere.
// Only a booking that failed for good among them excuses a split that no order gives.
class OutOfTurn {
 public:
  // A whole window ends a run even if it books nothing, since another copy may number what follows.
  bool is_ended_before(const History& history, const json& entry) const {
    return !entries_.empty() && history.whole_windows_before(entries_.back().second["ref"]) !=
                                    history.whole_windows_before(entry["ref"]);
  }
  void add(uint64_t key, const json& entry, const LineModel& line) {
    if (entries_.empty()) before_ = line;
    entries_.emplace_back(key, entry);
  }
  void audit(const History& history, Counts& counts) {
    if (entries_.empty()) return;
    const bool is_in_the_ledgers_order = is_as_if_alone(history);
    std::ranges::stable_sort(entries_, {}, &Entry::first);
    bool is_right = is_in_the_ledgers_order || is_as_if_alone(history);
    if (std::set<Taken> tried; !is_right) {
      is_right = has_an_order(history, before_, Taken(entries_.size()), tried);
      counts["runs out of turn that only another order explains"] += int(is_right);
    }
    const json& last = entries_.back().second;
    insist(is_right || history.is_beside_a_failure(last["ref"]),
           "paybacks out of turn are split as if each were booked alone", last);
    ++counts[is_right ? "runs out of turn" : "runs out of turn beside a failure"];
    entries_.clear();
  }

 private:
  using Entry = std::pair<uint64_t, json>;

  using Taken = std::vector<bool>;  // By entry.

  static bool can_book_next(const History& history, const json& entry, LineModel& line) {
    if (entry["operation"] == "accept") {
      line.book(history.payments.at(entry["ref"]));
      return true;
    }
    const Payback booked = as_booked(history, entry);
    if (shares_in(line.split(history.paybacks.at(entry["ref"]))) != booked.stated) return false;
    line.book(booked);
    return true;
  }
  bool is_as_if_alone(const History& history) const {
    LineModel line = before_;
    return std::ranges::all_of(
        entries_, [&](const Entry& one) { return can_book_next(history, one.second, line); });
  }
  bool has_an_order(const History& history, const LineModel& line, const Taken& taken,
                    std::set<Taken>& tried) const {
    constexpr size_t kMostTried = 20'000;
    if (std::ranges::count(taken, false) == 0) return true;
    if (tried.size() == kMostTried || !tried.insert(taken).second) return false;
    bool has_tried_the_next_in_turn = false;
    for (size_t next = 0; next < entries_.size(); ++next) {
      if (taken[next]) continue;
      const bool keeps_its_turn = !history.took_a_freed_key(entries_[next].second["ref"]);
      if (keeps_its_turn && std::exchange(has_tried_the_next_in_turn, true)) continue;
      LineModel after = line;
      Taken more = taken;
      more[next] = true;
      if (can_book_next(history, entries_[next].second, after) &&
          has_an_order(history, after, more, tried)) {
        return true;
      }
    }
    return false;
  }

  LineModel before_;
  std::vector<Entry> entries_;
};

void audit_out_of_turn(const History& history, const json& entry, LineModel& line) {
  const Payback booked = as_booked(history, entry);
  insist(!booked.stated.empty() &&
             booked.parts.sum() == history.paybacks.at(booked.ref).parts.principal,
         "a payback that may be overtaken states where all of it goes", entry);
  for (const auto& [id, paid] : booked.stated) {
    insist(line.was_lent(id), "a share follows the acceptance of its loan", entry);
    const Loan& loan = line.loan(id);
    insist(loan.value_date <= booked.day.value_or(loan.terms.today) &&
               paid.principal <= loan.unpaid(0).principal &&
               paid.fees <= std::max<int64_t>(0, loan.unpaid(0).fees),
           "no share pays what another has paid", entry);
  }
  line.book(booked);
}

void audit_payback(const History& history, const json& entry, LineModel& line, Counts& counts) {
  if (!history.paybacks.contains(entry["ref"])) return audit_credit(entry, line, counts);
  const Payback& asked = history.paybacks.at(entry["ref"]);
  if (!std::ranges::all_of(asked.names(), std::bind_front(&LineModel::was_lent, &line))) {
    insist(entry["status"] != "committed",
           "a payback that names an unaccepted payment pays no other", entry);
    ++counts["paybacks that named no loan"];
    return;
  }
  if (entry["status"] == "committed" && history.key_out_of_turn(asked.ref))
    return audit_out_of_turn(history, entry, line);
  const LineModel::Split split = line.split(asked);
  if (entry["status"] != "committed") {
    if (entry["status"] != "refused" || entry["reason"]["code"] != "no_debt" || !split.parts)
      return;
    // In format 3 only a name gets it past such a loan, and it has only one.
    const auto is_paid = [](const auto& share) { return share.second != Parts{}; };
    const auto paid = std::ranges::count_if(split.shares, is_paid);
    const bool names_another = !asked.loan.empty() && (split.shares.at(0).first != asked.loan ||
                                                       !is_paid(split.shares.at(0)));
    insist(
        !history.goes_by_value_dates() && split.passes_a_coming_loan && (paid > 1 || names_another),
        "a payback that fits is not refused", entry);
    ++counts["paybacks that no name can steer"];
    return;
  }
  Payback booked = as_booked(history, entry);
  insist(split.parts == booked.parts && split.surplus == booked.surplus,
         "a wire is split as if it were booked alone", entry);
  if (asked.source >= Source::waiver && booked.stated.empty()) booked.stated = shares_in(split);

  const LineModel before = line;
  line.book(booked);
  for (const Loan& loan : line.loans()) {
    const auto share =
        std::ranges::find(split.shares, loan.id, [](auto& one) { return one.first; });
    insist(loan.paid() == before.loan(loan.id).paid() +
                              (share != split.shares.end() ? share->second : Parts{}),
           "a payback goes to the loans of its day", entry);
  }
  constexpr std::array kKinds{"",        "credits applied", "credits wired back",
                              "waivers", "waivers",         "waivers"};
  if (asked.source != Source::wire) ++counts[kKinds.at(size_t(asked.source))];
  if (asked.source == Source::wire && booked.surplus > 0) ++counts["surpluses held"];
  if (!asked.more_loans.empty()) ++counts["paybacks that named several loans"];
  if (split.passes_a_coming_loan) ++counts["paybacks that a name steered"];
}

// In format 3 the books would put a payback on a coming loan, so the bank must refuse.
void audit_old_correction(const json& entry, const LineModel& line, Counts& counts) {
  const std::string ref = entry["ref"];
  if (entry["status"] == "committed") {
    insist(!line.would_misplace(ref, /*by_value_dates=*/false) ||
               line.would_misplace(ref, /*by_value_dates=*/true),
           "no correction moves a payback to a coming loan while another could take it", entry);
  }
  if (entry["status"] != "refused" || entry["reason"]["code"] != "no_debt") return;
  int64_t paid_out = 0;
  for (const Loan& loan : line.loans()) paid_out += loan.unpaid(0).principal;
  if (entry["operation"] == "cancel" && (!line.was_lent(ref) || paid_out < cents(entry["amount"])))
    return;
  insist(line.would_misplace(ref, /*by_value_dates=*/false),
         "a correction that misplaces nothing is not refused", entry);
  ++counts["corrections that would have misplaced a payback"];
}

void audit_entry(const History& history, const json& entry, LineModel& line, Counts& counts) {
  const std::string operation = entry["operation"];
  ++counts[operation + " " + std::string(entry["status"])];
  if (operation == "pay") return audit_payback(history, entry, line, counts);
  if (operation == "extend" && (entry["status"] == "committed" || entry["status"] == "refused")) {
    insist((entry["status"] == "committed") == line.was_lent(entry["details"]["loan"]),
           "an extension commits just if it names an accepted payment", entry);
  }
  const bool is_a_clerks_correction =
      operation == "cancel" || (operation == "reverse" && history.paybacks.contains(entry["ref"]));
  if (is_a_clerks_correction && !history.goes_by_value_dates())
    audit_old_correction(entry, line, counts);
  if (entry["status"] != "committed") return;
  if (operation == "accept") line.book(history.payments.at(entry["ref"]));
  if (operation == "reverse" || operation == "cancel") {
    const std::string mistake = operation == "cancel" ? entry["ref"] : entry["details"]["payback"];
    insist(operation != "cancel" || line.loan(mistake).waived == Parts{},
           "no waiver moves off a loan that is cancelled", entry);
    uint64_t position = pool::parse_place(mistake).value().position;
    const std::string ref = entry["ref"];
    if (const std::string first = history.first_on_top_of(ref); first != ref) {
      position = line.position_of(first);
      ++counts["reversals of paybacks that were overtaken"];
    }
    line.undo(entry["ref"], position);
    insist(line.credit() >= 0, "no surplus is reversed once it is spent", entry);
  }
  if (operation == "reprice") {
    const json& details = entry["details"];
    line.book(Repricing{details.value("loan", ""), history.day_of(details["value_date"]),
                        std::stoi(details["new_rate"].get<std::string>())});
  }
  if (operation == "write-off")
    line.book(WriteOff{entry["details"]["loan"], cents(entry["amount"])});
  if (operation == "extend")
    line.book(Extension{entry["details"]["loan"], history.day_of(entry["details"]["due"])});
}

void audit_reports(TestService& office, bool is_lender, const LineModel& line) {
  const auto get = [&](const std::string& target) {
    return office.call("viewer", "GET /v1/" + target);
  };
  audit_loans(office, line, is_lender);
  int64_t lent = 0;
  int64_t opened = 0;
  int64_t lapsed = 0;
  for (const Loan& loan : line.loans()) {
    lent += loan.amount;
    if (loan.is_opened) opened += loan.amount;
    lapsed += loan.lapsed(loan.interest_before(loan.terms.today)).interest;
  }
  const Parts received = line.received();
  const Parts waived = line.waived();
  const json ageing = get("ageing").json();
  insist(cents(ageing.at("totals").at("outstanding")) == lent - received.principal,
         "the ageing adds up to the loans", ageing);
  const json paid = get(is_lender ? "lines/statement?member=mill" : "lines/statement?member=alder")
                        .json()
                        .at("paid");
  insist(cents(paid["interest"]) == received.interest - waived.interest &&
             cents(paid["fees"]) == received.fees - waived.fees,
         "the statement has every charge that was paid", paid);
  const std::string journal = get("journal").text;
  const int sign = is_lender ? 1 : -1;
  insist(sign * balance_of("bank", journal) ==
                 received.sum() - waived.sum() + line.credit() - lent + opened &&
             sign * balance_of("credits ", journal) == -line.credit() &&
             sign * balance_of(is_lender ? "loans receivable" : "loans payable", journal) ==
                 lent - received.principal &&
             balance_of("", journal) == 0,
         "the journal has every cent that was wired", journal);
  insist(sign * balance_of(is_lender ? "interest waived" : "interest forgiven", journal) ==
             waived.interest - lapsed,
         "the journal has the interest that is waived", journal);
  const json lines = get("lines").json();
  const json& shown = lines.at(is_lender ? "lines" : "borrowed").at(0);
  insist(cents(shown.value("credit", "")) == line.credit(), "a line shows its credit", shown);
  int64_t written_off = 0;
  for (const json loans = get("loans").json(); const json& loan : loans.at("loans"))
    written_off += cents(loan.value("written_off", ""));
  insist(written_off == cents(shown.value("written_off", "")) &&
             written_off == -balance_of("loans written off", journal),
         "the loans, the line and the journal have the same write-offs", shown);
}

}  // namespace

void insist(bool holds, std::string_view promise, const json& shown) {
  if (!holds) throw std::runtime_error(fmt::format("{}: {}", promise, shown.dump()));
}

int64_t balance_of(const std::string& account, const std::string& journal) {
  int64_t sum = 0;
  const std::vector<std::string> rows =
      absl::StrSplit(absl::StrReplaceAll(journal, {{"\"", ""}}), "\r\n", absl::SkipEmpty());
  for (const std::string& row : rows) {
    const std::vector<std::string> cells = absl::StrSplit(row, ',');
    if (cells.at(6) != "account" && cells.at(6).starts_with(account))
      sum += cents(cells.at(7)) - cents(cells.at(8));
  }
  return sum;
}

int64_t audit_loans(TestService& office, const LineModel& line, bool is_lender) {
  int64_t outstanding = 0;
  for (const Loan& loan : line.loans()) {
    const json shown = office.call("viewer", "GET /v1/loans/" + loan.id).json();
    insist(shown.contains("fee_paid"), "a loan of the model is there", shown);
    const Parts paid{cents(shown.at("fee_paid")), cents(shown.at("interest_paid")),
                     cents(shown.at("repaid"))};
    const Parts waived{cents(shown.value("fee_waived", "")),
                       cents(shown.value("interest_waived", "")),
                       cents(shown.value("principal_waived", ""))};
    insist(paid + loan.waived == loan.paid() &&
               waived + loan.lapsed(cents(shown["interest"])) == loan.waived &&
               cents(shown["outstanding"]) == loan.unpaid(0).principal &&
               cents(shown["interest"]) == loan.interest_before(loan.terms.today) &&
               cents(shown["owed"]) == loan.owed() &&
               cents(shown.value("written_off", "")) == (is_lender ? loan.written_off : 0),
           "a loan stands as in the model", shown);
    outstanding += cents(shown["outstanding"]);
  }
  return outstanding;
}

void audit(History& history, Counts& counts, bool recovers) {
  json entries = history.bank.call("viewer", "GET /v1/history?limit=1000").json().at("entries");
  std::reverse(entries.begin(), entries.end());
  LineModel line;
  OutOfTurn out_of_turn;
  for (const json& entry : entries) {
    if (entry["received"] != false) continue;
    const std::string operation = entry["operation"];
    const bool books =
        entry["status"] == "committed" && operation != "terms" && !operation.starts_with("write-");
    const auto key = books && (operation == "pay" || operation == "accept")
                         ? history.key_out_of_turn(entry["ref"])
                         : std::nullopt;
    if (key ? out_of_turn.is_ended_before(history, entry) : books)
      out_of_turn.audit(history, counts);
    if (key) out_of_turn.add(*key, entry, line);
    audit_entry(history, entry, line, counts);
  }
  out_of_turn.audit(history, counts);
  if (line.times_money_gave_way() > 0) ++counts["histories in which money gave way to a waiver"];
  const json balances = history.bank.call("viewer", "GET /v1/balances").json();
  for (const Loan& loan : line.loans()) {
    insist(!loan.is_covered() || cents(balances.at("cash")) < loan.unpaid(0).principal,
           "a loan that owes nothing has nothing outstanding, if the bank has the cash", loan.id);
  }
  for (TestService* office : {&history.bank, &history.copy, &history.mill})
    audit_reports(*office, office != &history.mill, line);
  if (!history.has_servicing()) return;
  restore(history.mill);
  audit_reports(history.mill, /*is_lender=*/false, line);
  if (!recovers) return;
  line.rename_loans(history.recover());
  for (TestService* office : {&history.bank, &history.copy, &history.mill})
    audit_reports(*office, office != &history.mill, line);
  ++counts["recoveries"];
}

}  // namespace pledger::loan_sim
