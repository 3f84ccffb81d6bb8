#include "wallet/upgrade/version3.h"

#include <set>

#include "wallet/requests/book_tables.h"

namespace pledger::wallet::version3 {
namespace {

constexpr Operation kDraw{0};
constexpr Operation kPay{4};
constexpr Operation kAccept{5};

using Requests = std::map<Ticket, OpenRequest>;
using Table = std::map<Ticket, Bytes>;

Result<Table> read_by_ticket(const Store& store, std::string_view name) {
  const auto rows = store.list(name);
  PLEDGER_TRY(rows);
  Table table;
  for (const auto& [key, value] : *rows) {
    const auto swapped = decode<uint64_t>(key);
    PLEDGER_TRY(swapped);
    table.emplace(Ticket{__builtin_bswap64(*swapped)}, value);
  }
  return table;
}

// Version 2 kept only the payment of each pair, and tied any single payment to its draw at a start.
Result<std::vector<Link>> read_links(const Store& store, const Requests& requests) {
  auto links = store.list_as<Link>("payment_links.1");
  PLEDGER_TRY(links);
  std::set<Ticket> linked;
  for (const Link& link : *links) linked.insert(link.pay);
  std::map<std::string, const RequestRecord::Saved*> draws;
  for (const auto& [ticket, open] : requests) {
    const Request& request = open.saved.state.request;
    if (request.operation == kDraw) draws[request.ref] = &open.saved;
    if (request.operation != kPay || linked.contains(ticket) || !draws.contains(request.ref))
      continue;
    const RequestRecord::Saved& draw = *draws.at(request.ref);
    const auto paired = store.get("paired_payments.1", encode(request.ref));
    PLEDGER_TRY(paired);
    if (draw.state.request.amount != request.amount || (!*paired && open.saved.file != kNoFile))
      continue;
    const bool is_own = *paired && draw.state.clerk == open.saved.state.clerk;
    links->push_back({ticket, draw.ticket, is_own ? request.to : std::nullopt});
  }
  return links;
}

void withdraw(RequestRecord::Saved& saved) {
  saved.state.is_held = false;
  saved.ruling = saved.ruling.value_or(Outcome::withdrawn);
}

// A draw that was approved before its payment may be on its way alone, so those stay two requests.
void join_pairs(Requests& requests, std::span<const Link> links) {
  for (const Link& link : links) {
    if (link.stage != 0 || !requests.contains(link.draw) || !requests.contains(link.pay)) continue;
    OpenRequest& draw = requests.at(link.draw);
    RequestRecord::Saved& pay = requests.at(link.pay).saved;
    if (pay.ruling) continue;
    if (!link.bank || draw.saved.ruling || (pay.state.is_held && !draw.saved.state.is_held)) {
      pay.after = link.draw;
      continue;
    }
    pay.state.is_held = draw.saved.state.is_held;
    draw.second = std::move(pay.state);
    requests.erase(link.pay);
  }
}

Result<> give_ranks(const Store& store, Requests& requests) {
  struct Approved {
    Ticket ticket;
    Rank rank;
  };
  const auto approved = store.list_as<Approved>("ranks.1");
  PLEDGER_TRY(approved);
  Rank last;
  for (auto& [ticket, open] : requests) {
    last = {ticket.value};
    if (open.saved.file != kNoFile || !open.saved.state.is_held) open.saved.rank = last;
  }
  for (const auto& [ticket, rank] : *approved) {
    if (requests.contains(ticket)) requests.at(ticket).saved.rank = rank;
    last = std::max(last, rank);
  }
  // Nothing may wait for a request of a later rank.
  for (auto& [ticket, open] : requests) {
    if (!open.saved.after || !open.saved.rank) continue;
    RequestRecord::Saved& draw = requests.at(*open.saved.after).saved;
    if (open.saved.file != kNoFile) {
      if (draw.rank) draw.rank = Rank{draw.ticket.value};
    } else if (draw.state.is_held) {
      open.saved.rank.reset();
    } else if (draw.rank > open.saved.rank) {
      open.saved.rank = last = last.next();
    }
  }
  return {};
}

// Any request may have been sent, unless those versions would have listed it first: as going ahead
// of an earlier one of its lane that was kept back, or as an acceptance that was on its way.
Result<> give_turns(Store& store, Requests& requests) {
  struct Placed {
    Ticket ticket;
    Request request;
    Rank behind;
  };
  const auto placed = store.list_as<Placed>("places.1");
  PLEDGER_TRY(placed);
  Table listed;
  for (const char* name :
       {"overtakers.1", "lone_overtakers.1", "on_their_way.1", "attempt_leaves.1"}) {
    PLEDGER_TRY(read_by_ticket(store, name).map([&](Table table) { listed.merge(table); }));
  }
  std::map<Ticket, Rank> places;
  for (const Placed& each : *placed) places[each.ticket] = each.behind;

  std::map<std::pair<Rank, Rank>, RequestRecord::Saved*> in_order;
  for (auto& [ticket, open] : requests) {
    if (const std::optional<Rank> rank = open.saved.rank) {
      // An acceptance that is on its way must stay ahead of any stop.
      if (open.saved.state.request.operation == kAccept && listed.contains(ticket))
        places[ticket] = {};
      in_order[{places.contains(ticket) ? places.at(ticket) : *rank, *rank}] = &open.saved;
    }
  }
  std::set<std::pair<FileId, std::string>> kept_back;
  Turn next;
  store.put(kBoundTable, ordered_key(0), encode(Ticket{}));  // These turns are no verdicts.
  for (const auto& [place, saved] : in_order) {
    const RequestState& state = saved->state;
    const std::pair lane(saved->file, saved->file == kNoFile ? state.clerk : "");
    const bool needs_listing = state.request.operation == kAccept || kept_back.contains(lane);
    if (state.is_held || saved->after || (needs_listing && !listed.contains(saved->ticket))) {
      kept_back.insert(lane);
    } else {
      saved->admission = {next.take()};
    }
  }
  return {};
}

}  // namespace

Result<> upgrade_open_requests(Store& store) {
  auto pending = store.list_as<Pending>(kPendingTable);
  PLEDGER_TRY(pending);
  Requests requests;
  for (auto& [ticket, file, state, ruling] : *pending) {
    requests[ticket] = {{ticket, file, std::move(state), ruling}};
  }
  const auto links = read_links(store, requests);
  const auto unpaid = store.list_as<Ticket>("unpaid_draws.1");
  PLEDGER_TRY(links);
  PLEDGER_TRY(unpaid);
  for (const Ticket draw : *unpaid) {
    if (requests.contains(draw)) withdraw(requests.at(draw).saved);
  }
  join_pairs(requests, *links);
  PLEDGER_TRY(give_ranks(store, requests));
  PLEDGER_TRY(give_turns(store, requests));

  PLEDGER_TRY(store.clear({kPendingTable, "payment_links.1", "paired_payments.1", "unpaid_draws.1",
                           "ranks.1", "places.1", "started_rows.1", "overtakers.1",
                           "lone_overtakers.1", "followed_claims.1", "on_their_way.1"}));
  for (const auto& [ticket, open] : requests) {
    store.put(kPendingTable, ordered_key(ticket.value), encode(open));
  }
  return {};
}

}  // namespace pledger::wallet::version3
