// A credit is booked as ordinary paybacks, whose references are its entry's id and a number. So the
// ledger takes each once, whatever this store has forgotten, and says what became of them.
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

struct Paybacks {
  std::vector<wallet::RequestState> all;
  notes::Amount standing;  // What has been booked, or may yet be.
  bool has_open = false;
  bool has_failed = false;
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

// Checks the parts as the API checks any payback. Their numbers follow `earlier` paybacks.
Result<std::vector<wallet::Request>> requests_for(const Context& context, const std::string& entry,
                                                  std::span<const Part> parts, size_t earlier,
                                                  service::ComingLoans& coming);
// They need a second clerk if any payback of their size does.
Result<> enter_paybacks(Context& context, const Call& call,
                        std::span<const wallet::Request> requests);

}  // namespace pledger::hub
