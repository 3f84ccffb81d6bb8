// The one place that decides who wires the real money for an acceptance. Commands, results and the
// page only pass on what it says.
#pragma once

#include "contracts/pool/rules/place.h"
#include "service/api/context.h"

namespace pledger::service {

// A caller is shown `you_if_fresh` as `unknown`, since an unread seal may hold a cancellation.
enum class Wirer : uint8_t { you, another, unknown, nobody, you_if_fresh, hub };

struct Wiring {
  Wirer by{};
  std::string message;
  bool is_called_off = false;  // It came too late, is or is about to be cancelled, or is closed.
};

// Whether it accepts a payment that another system has paid out, so that nobody wires it.
bool is_opening(const wallet::Request& acceptance);

// For any acceptance, as the caller sees it.
Wiring wiring_of(const Context& context, const Call& call, const RequestState& acceptance);

// The part of that which many acceptances share. It is for a committed one that `clerk` entered at
// that time, and that is neither called off nor in the hub's share.
Wirer who_wires(const Context& context, const Call& call, std::string_view clerk,
                uint64_t entered_ms);
// The other part. It can change only while the wallet has a `cancel` of this id that is in no seal,
// or when one gets its outcome.
bool is_called_off(const Context& context, const std::string& payment_id);
// Whether that is for good.
bool is_never_wired(const Context& context, const std::string& payment_id);
// Whether its loan has been repaid, waived or written off, so that nobody is told to wire it.
// That changes only for the loans in LoanBook::closings.
bool is_closed(const Context& context, const pool::Place& payment);
// Words such as "written off", if it is closed and the borrower has not paid for all of it.
std::optional<std::string_view> how_given_up(const Context& context, const pool::Place& payment);

// Which store made an acceptance. One that has been restored since cannot tell, and nor can the
// party's only copy if it does not know the clerk: a clone may have made that one.
enum class Maker : uint8_t { this_store, another_copy, in_doubt };
Maker maker_of(const Context& context, const RequestState& acceptance);

// Whether another person may now have the name that a clerk had at that time.
bool may_have_changed_hands(const Context& context, std::string_view clerk, uint64_t since_ms);

// Adds `wire` to the view of an acceptance, and leaves any other request's as it is.
void add_wiring(const Context& context, const Call& call, const RequestState& shown,
                nlohmann::json& view);

}  // namespace pledger::service
