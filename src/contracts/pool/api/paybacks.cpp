#include "contracts/pool/api/paybacks.h"

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/credit.h"
#include "contracts/pool/rules/details_json.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using wallet::HistoryEntry;

constexpr size_t kMostEntriesRead = 1'000;

// The view of a committed `pay`, if it is a payback that the query asks for.
Result<std::optional<json>> payback_in(const Context& context, const PaybackQuery& query,
                                       const HistoryEntry& entry) {
  const auto* got = std::get_if<wallet::Transfer>(&entry.what);
  const auto* own = std::get_if<wallet::Decision>(&entry.what);
  if (query.is_lender ? own == nullptr : got == nullptr) return std::nullopt;
  const notes::MemberId self = context.wallet.follower().self()->id;
  const notes::MemberId other = own != nullptr ? own->request.to.value() : got->from;
  const auto& members = context.wallet.follower().head()->registry().members();
  const notes::Member& payer = members.at(own != nullptr ? self : other);
  if (payer.role != notes::Role::bank || query.counterparty.value_or(other) != other) {
    return std::nullopt;
  }
  // Cash sent to another bank is also a payment on that bank's line, and counts only once accepted.
  if (const auto place = pool::parse_place(entry.about)) {
    if (query.undecided && query.undecided->contains(*place)) return std::nullopt;
    const auto payment = engine_of(context).book().payments().find(*place);
    PLEDGER_TRY(payment);
    if (!*payment || (*payment)->before(query.until_ms).status != pool::PaymentStatus::accepted)
      return std::nullopt;
  }
  const std::string& ref = own != nullptr ? own->request.ref : got->ref;
  json view{{"from", payer.name},
            {"to", members.at(own != nullptr ? other : self).name},
            {"ref", ref.empty() ? json() : json(ref)},
            {"amount", to_string(own != nullptr ? own->request.amount : got->amount)},
            {"time", time_text(entry.unix_time_ms)}};
  const pool::Details details =
      pool::unpack_details(own != nullptr ? own->request.details : got->details).value();
  const json shown = pool::details_json({.interest = details.interest,
                                         .fees = details.fees,
                                         .cause = details.cause,
                                         .surplus = details.surplus});
  if (!shown.empty()) view["details"] = shown;
  // The wallet itself reverses what it has paid from a credit, and another bank cancels its wire.
  if (!entry.about.empty() || pool::is_ref_of_credit(ref)) view["irreversible"] = true;
  const auto& reversals = engine_of(context).book().reversals();
  for (const auto& [id, reversal] : std::ranges::subrange(
           reversals.lower_bound({entry.position}), reversals.lower_bound({entry.position + 1}))) {
    if (reversal.ref != ref || reversal.unix_time_ms >= query.until_ms) continue;
    view["reversal"] = reversal.is_refunded ? "done" : "pending";
  }
  return std::optional(std::move(view));
}

Result<PaybackPage> page_of(const Context& context, const PaybackQuery& query,
                            const std::vector<HistoryEntry>& entries) {
  PaybackPage page;
  for (const HistoryEntry& entry : entries) {
    auto view = payback_in(context, query, entry);
    PLEDGER_TRY(view);
    if (*view && page.views.size() == query.limit) return page;
    if (*view) page.views.push_back(std::move(**view));
    page.next_before = entry.sequence;
  }
  if (entries.size() < kMostEntriesRead) page.next_before.reset();
  return page;
}

}  // namespace

void read_paybacks(Context& context, const PaybackQuery& query,
                   Callback<Result<PaybackPage>> done) {
  wallet::HistoryQuery pays{.until_sequence = query.before,
                            .with_labels = wallet::kCommittedLabel |
                                           wallet::label_of(to_wallet(pool::Operation::pay)) |
                                           (query.is_lender ? 0 : wallet::kReceivedLabel),
                            .limit = kMostEntriesRead};
  if (!query.text.empty()) pays.containing.push_back(query.text);
  if (query.counterparty) {
    pays.containing.push_back(
        {context.wallet.follower().head()->registry().members().at(*query.counterparty).name});
  }
  context.wallet.more_history(
      pays, [&context, query, done = std::move(done)](auto entries) mutable {
        done(entries.and_then([&](const auto& read) { return page_of(context, query, read); }));
      });
}

}  // namespace pledger::service
