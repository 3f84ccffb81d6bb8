// A credit is booked as ordinary paybacks, whose references are its entry's id and a number. So the
// ledger takes each once, whatever this store has forgotten, and says what became of them.
// A credit is one unit: nothing else may use those references, and its parts need a second clerk if
// its whole sum does.
#pragma once

#include "contracts/pool/api/coming_loans.h"
#include "contracts/pool/api/hub/hub.h"

namespace pledger::hub {

inline constexpr std::string_view kEntryPrefix = "BK";
inline constexpr size_t kMostParts = 200;  // Of one credit.

std::string ref_of_payback(const std::string& entry, size_t index);
std::optional<std::string> entry_of_payback(const std::string& ref);

// Nothing unless it is in whole cents of the pool's currency.
std::optional<notes::Amount> amount_of(const iso20022::Money& money);

// Whether it books money that a borrower has wired, and the day on which it says that came.
bool is_a_wire_back(const wallet::Request& request);
pool::Date day_of(const Context& context, const wallet::Request& payback);
std::set<pool::Place> loans_of(std::span<const wallet::Request> paybacks);  // That they name.

// Keeps clerks from entering an entry's payback, or a wire that an entry has booked, by hand.
void claim_paybacks(Context& context);

struct Paybacks {
  std::vector<wallet::RequestState> all;  // In the order of their entry.
  notes::Amount standing;                 // What has been booked, or may yet be.
  bool has_open = false;
  bool has_failed = false;

  std::vector<wallet::Request> requests() const;
};
Result<Paybacks> paybacks_of(const Context& context, const std::string& entry);

// Gives an entry that has paybacks the stage that they call for, and saves it if that is another.
void follow_paybacks(Hub& hub, BankEntry& entry, const Paybacks& paybacks);
// For when one of them has got its outcome, perhaps a second time after a recovery. A reversal
// shows only once its seal is read, so the entry is then `booking` until the entries are next
// listed.
Result<> look_again_at(Hub& hub, const std::string& id, bool is_for_later);

// What a credit pays on one loan.
struct Part {
  notes::MemberId borrower = 0;
  notes::Amount amount;
  nlohmann::json details;  // As in a request, apart from `wired`.
};

// Checks the part as the API checks any payback. A reference that is in use gives a repeat.
Result<wallet::Request> request_for(const Context& context, std::string ref, const Part& part,
                                    service::ComingLoans& coming);
// They take the lowest numbers that `earlier` lacks. Another store may hold a payback with such a
// number, and only one of the two can then commit.
Result<std::vector<wallet::Request>> requests_for(const Context& context, const std::string& entry,
                                                  std::span<const Part> parts,
                                                  const Paybacks& earlier,
                                                  service::ComingLoans& coming);
Result<> enter_paybacks(Hub& hub, const Call& call, const BankEntry& entry,
                        std::span<const wallet::Request> requests);

}  // namespace pledger::hub
