// One line's loans, booked one request at a time as docs/clerks/loans.md says. It shares no code
// with the wallet. Money is in cents, and a day is a count from today in UTC.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

namespace pledger::loan_sim {

struct Terms {
  int64_t rate = 0;  // These three are in per cent.
  int64_t late_margin = 0;
  int64_t fee = 0;
  int today = 0;  // In its time zone.
};

struct Parts {
  int64_t fees = 0;
  int64_t interest = 0;
  int64_t principal = 0;

  bool operator==(const Parts&) const = default;
  int64_t sum() const { return fees + interest + principal; }
  Parts operator+(const Parts& other) const {
    return {fees + other.fees, interest + other.interest, principal + other.principal};
  }
};

struct Loan {
  std::string id;
  int64_t amount = 0;
  int value_date = 0;
  int due = 0;
  Terms terms;
  size_t number = 0;                                 // Of its payment, in the ledger's order.
  bool goes_by_its_value_date = false;               // It was accepted in format 4.
  std::vector<std::pair<int, Parts>> instalments{};  // With their days.
  std::vector<std::pair<int, int64_t>> rates{};      // Each with its first day. The last decides.
  Parts waived{};
  bool is_opened = false;
  int64_t written_off = 0;

  Parts paid(int through_day = INT32_MAX) const;
  int64_t interest_before(int day) const;
  Parts unpaid(int day) const;
  int64_t owed() const;
  Parts lapsed(int64_t interest) const;  // Of its waivers, if it has borne so much.
  // What a payback of that day would have found unpaid. A wire does not pay what a credit covers.
  Parts due_on(int day, bool is_wire) const;
  int last_day() const;
  bool is_covered()
      const;  // A credit is as large as all that is left, and some of that is principal.
};

enum class Source : uint8_t { wire, credit, wired_back, waiver, interest_waiver, fee_waiver };
using Shares = std::vector<std::pair<std::string, Parts>>;  // By loan.

struct Payback {
  std::string ref;
  std::optional<int> day;
  std::string loan;  // The one that it names, if any.
  Parts parts;       // A wire that is not split has its sum as principal.
  bool is_wire = false;
  bool goes_by_its_day = false;
  int64_t Parts::* credit = nullptr;  // The charge that pays for it, if nobody wired it.
  std::vector<std::string> more_loans{};
  Source source{};
  bool holds_surplus = false;
  int64_t surplus = 0;
  Shares stated{};             // Until a correction books it again. A waiver keeps them for good.
  bool is_of_format4 = false;  // On an exporter's line.
  uint64_t position = 0;

  std::vector<std::string> names() const;
};

struct Repricing {
  std::string loan;  // Empty for all that are open.
  int from = 0;
  int64_t rate = 0;
  std::set<std::string> reached{};
};

struct Extension {
  std::string loan;
  int due = 0;
};

struct WriteOff {
  std::string loan;
  int64_t amount = 0;
};

class LineModel {
 public:
  using Event = std::variant<Loan, Payback, Extension, Repricing, WriteOff>;

  // Between banks, what is set off against a payment is no part of its loan.
  explicit LineModel(bool is_between_banks = false) : is_between_banks_(is_between_banks) {}

  void book(const Event& event);
  // What came from that position on is booked by the waterfall.
  void undo(const std::string& loan_or_payback, uint64_t position = 0);
  // Whether undoing it, and then the credits that it takes away, would newly put a payback on a
  // loan that was not paid out on its day. With `by_value_dates`, even if each went first to all
  // the loans that were.
  bool would_misplace(const std::string& loan_or_payback, bool by_value_dates) const;

  struct Split {
    // None if the loans of its day owe less, or its day has not come for one of them.
    std::optional<Parts> parts;
    Shares shares;
    int64_t surplus = 0;
    bool passes_a_coming_loan = false;  // The books would not pass over it by themselves.
  };
  Split split(const Payback& asked);

  // Nothing can be booked after this.
  void rename_loans(const std::map<std::string, std::string>& new_ids) {
    for (Loan& loan : loans_) loan.id = new_ids.at(loan.id);
  }

  const std::vector<Loan>& loans() const { return loans_; }
  bool was_lent(const std::string& id) const { return ever_lent_.contains(id); }
  uint64_t position_of(const std::string& payback) const { return positions_.at(payback); }
  const Loan& loan(const std::string& id) const;
  Parts received() const;
  Parts waived() const;                                               // A part of that.
  int64_t credit(int on = INT32_MAX) const;                           // At the end of that day.
  int times_money_gave_way() const { return times_money_gave_way_; }  // To a waiver.

 private:
  void apply(Event& event);
  enum class Reach : uint8_t { owed_on_its_day, out_on_its_day, all };

  void allot(const Payback& payback);
  void waive(const Payback& waiver);
  void allot(const Payback& payback, Reach reach, Parts& left);
  std::vector<Loan*> in_turn(const Payback& payback);

  bool is_between_banks_;
  std::vector<Event> events_;
  std::vector<Loan> loans_;
  std::set<std::string> ever_lent_;            // Cancelled ones too.
  std::map<std::string, uint64_t> positions_;  // Of paybacks, and reversed ones too.
  int64_t surplus_ = 0;  // Principal that has found no loan, until the next one.
  int times_money_gave_way_ = 0;
  std::vector<std::string> stale_credits_;  // The wallet is to reverse these paybacks.
};

}  // namespace pledger::loan_sim
