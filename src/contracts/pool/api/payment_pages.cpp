#include "contracts/pool/api/payment_pages.h"

#include "service/api/search.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Payment;
using pool::Place;

constexpr size_t kMostEntriesSearched = 4'000;

// Clerks' names are not on the ledger, so they stand apart from the payments, which are the same in
// every copy of a wallet.
json deciders_of(const Context& context, const std::vector<Payment>& payments) {
  json clerks = json::object();
  for (const Payment& payment : payments) {
    if (!payment.is_received || payment.is_open()) continue;
    const std::string id = to_string(payment.place);
    const auto answer = context.wallet.find(decider_of(payment), id);
    if (answer && *answer && !(*answer)->clerk.empty()) clerks[id] = (*answer)->clerk;
  }
  return clerks;
}

// `found` has one more than the limit if there is a next page, unless a search gave up at a place.
void reply_with_page(Context& context, const Call::Ptr& call, const PaymentQuery& query,
                     std::vector<Payment> found, std::optional<Place> next = std::nullopt) {
  if (found.size() > query.limit) {
    found.resize(query.limit);
    next = found.back().place;
  }
  json rest{{"decided_by", deciders_of(context, found)},
            {"awaiting", engine_of(context).book().count_awaiting(query.filter.is_received)},
            {"next_before", next ? json(to_string(*next)) : json()}};
  const size_t count = found.size();
  context.reply_with_list(
      call, "payments", count,
      [&context, found = std::move(found)](size_t index) {
        return payment_json(context, found[index]);
      },
      std::move(rest));
}

// Adds the payments from before `query.before` that the entries name.
Result<> reply_with_entries(Context& context, const Call::Ptr& call, const PaymentQuery& query,
                            std::vector<Payment> found,
                            const std::vector<wallet::HistoryEntry>& entries) {
  std::optional<Place> last;
  for (const wallet::HistoryEntry& entry : entries) {
    const std::optional<Place> place = pool::parse_place(entry.about);
    if (!place || *place >= *query.before || found.size() > query.limit) continue;
    last = place;
    const auto payment = engine_of(context).book().payments().find(*place);
    PLEDGER_TRY(payment);
    if (*payment && query.filter.accepts(**payment)) found.push_back(**payment);
  }
  reply_with_page(context, call, query, std::move(found),
                  entries.size() == kMostEntriesSearched ? last : std::nullopt);
  return {};
}

// The book has an index for the filter, and history has one for the text. A search reads a bounded
// number by each in turn, so it is quick unless both match many payments and few are in both.
Result<> search(Context& context, const Call::Ptr& call, PaymentQuery query) {
  const wallet::HistoryQuery text{
      .containing = {spellings_of(query.search, context.wallet.follower().head()->registry())}};
  auto found =
      engine_of(context).book().payments().list(query.filter, query.before, kMostPaymentsListed);
  const auto slot = context.search_slots.take();
  PLEDGER_TRY(found);
  PLEDGER_TRY(slot);
  const bool has_older = found->size() == kMostPaymentsListed;
  if (has_older) query.before = found->back().place;
  const auto members = context.wallet.follower().head()->registry().members();
  std::erase_if(*found, [&](const Payment& payment) {
    return payment.predates_lines() ||
           !text.accepts(0, payment.ref + '\n' + members.at(payment.counterparty()).name + '\n' +
                                to_string(payment.place));
  });
  if (!has_older || found->size() > query.limit) {
    reply_with_page(context, call, query, std::move(*found));
    return {};
  }
  wallet::HistoryQuery older = text;
  older.until_sequence = wallet::sequence_after(query.before->position);
  older.with_labels = wallet::label_of(to_wallet(pool::Operation::pay)) |
                      (query.filter.is_received ? wallet::kReceivedLabel : 0);
  older.limit = kMostEntriesSearched;
  older.is_abandoned = [call] { return !call->is_wanted(); };
  context.wallet.history(older, [&context, call, query, slot, found](const auto& entries) {
    const Result<> replied = entries.and_then(
        [&](const auto& read) { return reply_with_entries(context, call, query, *found, read); });
    if (!replied) call->send_error(replied.error());
  });
  return {};
}

}  // namespace

Result<> reply_with_payments(Context& context, const Call::Ptr& call, const PaymentQuery& query) {
  if (!query.search.empty()) return search(context, call, query);
  return engine_of(context)
      .book()
      .payments()
      .list(query.filter, query.before, query.limit + 1)
      .map([&](std::vector<Payment> found) {
        reply_with_page(context, call, query, std::move(found));
      });
}

}  // namespace pledger::service
