// A period's loans in double entry, for an ERP. The rows of each entry balance.
#include <fmt/format.h>

#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/period_report.h"
#include "contracts/pool/api/plugin.h"
#include "sheets/csv.h"
#include "sheets/damage.h"

namespace pledger::service {
namespace {

using pool::Charge;
using pool::Posting;

// What a lender and a borrower call one account. The one's debit is the other's credit.
struct LedgerAccount {
  const char* lenders;
  const char* borrowers;
};
constexpr LedgerAccount kBankAccount{"bank", "bank"};
constexpr LedgerAccount kLoansAccount{"loans receivable", "loans payable"};
constexpr LedgerAccount kInterestOwed{"interest receivable", "interest payable"};
constexpr LedgerAccount kFeesOwed{"fees receivable", "fees payable"};
constexpr LedgerAccount kInterestEarned{"interest income", "interest expense"};
constexpr LedgerAccount kFeesEarned{"fee income", "fee expense"};
constexpr LedgerAccount kInterestSuspended{"interest suspended", ""};
constexpr LedgerAccount kLoanLosses{"loan losses", ""};
constexpr LedgerAccount kWrittenOff{"loans written off", ""};
constexpr LedgerAccount kOpeningBalances{"opening balances", "opening balances"};
constexpr LedgerAccount kCredits{"credits held", "credits receivable"};
constexpr LedgerAccount kPrincipalWaived{"principal waived", "principal forgiven"};
constexpr LedgerAccount kInterestWaived{"interest waived", "interest forgiven"};
constexpr LedgerAccount kFeesWaived{"fees waived", "fees forgiven"};

class Journal final : public PeriodReport {
 public:
  Journal(const Call::Ptr& call, BookMoment end)
      : download_(csv_download(call, "journal.csv")), end_(std::move(end)) {
    set_entry({"entry", "time", "value date", "kind", "member", "reference"});
    write_row({"account", "debit", "credit"});
  }

  void begin_side(const Accounts& accounts) override {
    is_lent_ = accounts.is_lent;
    before_ = {};
  }

  void pass(const Posting& posting) override {
    before_ = {posting.account.other, posting.after.written_off};
  }

  void add(const Posting& posting, const EntryDay& entry) override {
    if (posting.kind == Posting::payment) return pass(posting);  // Half of all, and no entry.
    // A payout repays a principal that is below zero.
    pool::Parts rest = parts_paid_by(posting);
    rest.principal = -posting.change_of_loans();
    for (const auto& [day, parts] : entry.later_parts) rest = rest - parts;
    add_wire(posting, entry, entry.day, rest);
    const notes::Amount written_off =
        before_.first == posting.account.other ? before_.second : notes::Amount{};
    transfer(kLoanLosses, kWrittenOff, Charge::of(posting.after.written_off - written_off));
    for (const auto& [day, parts] : entry.later_parts) add_wire(posting, entry, day, parts);
    pass(posting);
  }

  void end_side(const std::map<notes::MemberId, Charges>& charges) override {
    for (const auto& [member, line] : charges) {
      begin(fmt::format("A{}-{}", end_.until_ms, member), end_.until_ms - 1, "", "accrual", member,
            "");
      transfer(kInterestOwed, kInterestEarned,
               line.interest - line.interest_suspended - line.interest_opened);
      transfer(kInterestOwed, kOpeningBalances, line.interest_opened);
      transfer(kInterestOwed, kInterestSuspended, line.interest_suspended);
      transfer(kFeesOwed, kFeesEarned, line.fees);
      transfer(kInterestOwed, kInterestWaived, line.interest_lapsed);
      transfer(kFeesOwed, kFeesWaived, line.fees_lapsed);
    }
  }

  void finish() override { download_.finish(); }

 private:
  void add_wire(const Posting& posting, const EntryDay& entry, pool::Date day,
                const pool::Parts& paid) {
    begin(fmt::format("E{}-{}", posting.step.position, posting.step.index), posting.unix_time_ms,
          to_string(day), name_of_entry(posting), posting.account.other, posting.ref);
    debit(kLoansAccount, Charge::of(-paid.principal));
    debit(kInterestOwed, Charge::of(-paid.interest));
    debit(kFeesOwed, Charge::of(-paid.fees));
    const pool::Details details = pool::unpack_details(posting.details).value();
    if (details.is_opening || entry.undoes_an_opening)
      return debit(kOpeningBalances, Charge::of(paid.principal));
    if (is_waiver(details.cause)) {
      debit(kPrincipalWaived, Charge::of(paid.principal));
      debit(kInterestWaived, Charge::of(paid.interest));
      return debit(kFeesWaived, Charge::of(paid.fees));
    }
    const Charge sum = Charge::of(paid.interest + paid.fees) + Charge::of(paid.principal);
    const Charge surplus = Charge::of(day != entry.day                    ? notes::Amount{}
                                      : posting.kind == Posting::reversal ? -details.surplus
                                                                          : details.surplus);
    if (details.cause == pool::Cause::wire) {
      debit(kCredits, Charge{} - surplus);
      return debit(kBankAccount, sum + surplus);
    }
    debit(kCredits, sum + surplus);
    debit(kBankAccount, Charge{} - surplus);
  }

  void begin(std::string entry, uint64_t time_ms, std::string value_date, std::string_view kind,
             notes::MemberId member, const std::string& ref) {
    if (member != named_.first) named_ = {member, sheets::as_text_cell(end_.name_of(member))};
    set_entry({std::move(entry), time_text(time_ms), std::move(value_date), std::string(kind),
               named_.second, sheets::as_text_cell(ref)});
  }

  // As the lender books it.
  void debit(const LedgerAccount& account, Charge amount) {
    if (amount == Charge{}) return;
    const bool is_debit = (amount.cents > 0) == is_lent_;
    const std::string size = to_string(amount.cents > 0 ? amount : Charge{} - amount);
    write_row({is_lent_ ? account.lenders : account.borrowers, is_debit ? size : "",
               is_debit ? "" : size});
  }

  void transfer(const LedgerAccount& debited, const LedgerAccount& credited, Charge amount) {
    debit(debited, amount);
    debit(credited, Charge{} - amount);
  }

  void set_entry(const std::array<std::string, 6>& cells) {
    row_.clear();
    sheets::append_record(row_, cells);
    row_.replace(row_.rfind('\r'), std::string::npos, ",");
  }

  void write_row(const std::array<std::string, 3>& rest) {
    const size_t shared_bytes = row_.size();
    sheets::append_record(row_, rest);
    download_.add(row_);
    row_.resize(shared_bytes);
  }

  Download download_;
  bool is_lent_ = false;
  BookMoment end_;
  std::string row_;  // The cells with which each row of the entry begins.
  std::pair<std::optional<notes::MemberId>, std::string> named_;  // The last line's cell.
  std::pair<notes::MemberId, notes::Amount>
      before_;  // The last posting's line, and its write-offs.
};

Result<> show_journal(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) {
    Input in = query_of(*call);
    return read_period_query(context, in).and_then([&](const PeriodQuery& query) {
      return send_report(context, call, query, [call](const BookMoment& end) {
        return std::make_unique<Journal>(call, end);
      });
    });
  });
}

}  // namespace

Routes journal_routes() { return {with_query({"GET", "/v1/journal", Role::view, show_journal})}; }

}  // namespace pledger::service
