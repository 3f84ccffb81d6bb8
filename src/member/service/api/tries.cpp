#include "service/api/tries.h"

#include "service/api/orders.h"

namespace pledger::service {
namespace {

using nlohmann::json;

json as_try(const json& view, uint16_t round) {
  json one{{"try", round + 1}};
  for (const char* name : {"operation", "amount", "counterparty", "details", "status", "reason",
                           "receipt", "entered_by", "approved_by", "payment", "undone"}) {
    if (view.contains(name)) one[name] = view[name];
  }
  return one;
}

// The store keeps only a reference's newest answer. The history has the earlier ones, also after an
// upgrade or a restore, and it is read from the newest entry back to the first try.
struct TrySearch {
  static constexpr size_t kEntriesAtOnce = 1'000;

  Context& context;
  Call::Ptr call;
  wallet::Request newest;
  RequestState shown;
  std::map<uint16_t, json> tries;  // By round.

  void read(uint64_t until_sequence) && {
    if (tries.size() > newest.round) return reply();
    const wallet::HistoryQuery query{.until_sequence = until_sequence,
                                     .containing = {{newest.ref}},
                                     .limit = kEntriesAtOnce,
                                     .is_abandoned = [call = call] { return !call->is_wanted(); }};
    wallet::Wallet& wallet = context.wallet;
    wallet.more_history(query, [search = std::move(*this)](const auto& entries) mutable {
      if (!entries) return search.call->send_error(entries.error());
      for (const wallet::HistoryEntry& entry : *entries) search.take(entry);
      if (entries->size() < kEntriesAtOnce) return search.reply();
      std::move(search).read(entries->back().sequence);
    });
  }

  void take(const wallet::HistoryEntry& entry) {
    const wallet::Catalogue& catalogue = context.wallet.catalogue();
    const auto* own = std::get_if<wallet::Decision>(&entry.what);
    if (own == nullptr || own->request.ref != newest.ref || own->request.round > newest.round ||
        catalogue.refs_of(own->request.operation) != catalogue.refs_of(newest.operation)) {
      return;
    }
    tries.try_emplace(own->request.round, as_try(context.views().entry(entry), own->request.round));
  }

  void reply() {
    // An order to wire must be as fresh as its reply.
    json view = view_for(context, *call, shown);
    for (auto& [round, one] : tries) view["tries"].push_back(std::move(one));
    call->reply(view);
  }
};

}  // namespace

void reply_with_tries(Context& context, const Call::Ptr& call, const RequestState& shown) {
  const auto known = context.wallet.latest_tries(shown.request.operation, shown.request.ref);
  if (!known) return call->send_error(known.error());
  if (known->empty() || known->back().request.round == 0)
    return call->reply(view_for(context, *call, shown));
  TrySearch search{context, call, known->back().request, shown, {}};
  for (const RequestState& state : *known)
    search.tries[state.request.round] = as_try(context.views().state(state), state.request.round);
  std::move(search).read(wallet::HistoryQuery::kNoEnd);
}

}  // namespace pledger::service
