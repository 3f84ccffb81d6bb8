// The messages of format 4 that a counterparty finds in a box. The relation checks no body, so any
// member can send any.
#include "base/check.h"
#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/memo.h"
#include "shown_details.h"

namespace pledger::pool {
namespace {

constexpr ledger::Format kFormat = ledger::Format::v4;

void check_reading(LedgerRequest request, notes::Role role) {
  const bool is_to_bank = role == notes::Role::bank;
  request.details = details_in_body(request.operation, is_to_bank, body_in(request.details));
  // Whatever is read can be shown and stored.
  fuzz::check_can_be_shown(request.details);
  PLEDGER_CHECK(decode<LedgerRequest>(encode(request)) == request);

  // An honest sender could have sent those details, and they would be read the same.
  const notes::Member sender{.id = 0, .role = notes::Role::bank};
  const notes::Member receiver{.id = 1, .role = role};
  if (has_counterparty(request.operation)) request.to = receiver.id;
  const Result<> checked = check_request(sender, &receiver, request);
  PLEDGER_CHECK(checked || checked.error().code != "bad_request");
  PLEDGER_CHECK(details_in_body(request.operation, is_to_bank, body_in(request.details)) ==
                request.details);

  const std::array decisions{Decision{request}};
  const notes::Message message = pack_message(kFormat, decisions, notes::Role::exporter);
  const Bytes& listed = message.attachment.empty() ? message.memo : message.attachment;
  PLEDGER_CHECK(listed.size() == packed_size(kFormat, decisions[0]).addressed);
  PLEDGER_CHECK(unpack_requests(kFormat, message).has_value());
}

}  // namespace
}  // namespace pledger::pool

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const Bytes bytes(data, data + size);
  pool::unpack_own_memo(pool::kFormat, {.record = {.memo = bytes}, .message = {.memo = bytes}});
  const auto requests = pool::unpack_requests(pool::kFormat, {.memo = bytes});
  for (const pool::LedgerRequest& request : requests.value_or(std::vector<pool::LedgerRequest>())) {
    if (is_notice(request.operation)) continue;
    pool::check_reading(request, notes::Role::bank);
    pool::check_reading(request, notes::Role::exporter);
  }
  return 0;
}
