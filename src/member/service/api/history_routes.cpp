// The history: searching it, and following it as it grows.
#include "service/api/event_id.h"
#include "service/api/orders.h"
#include "service/api/routes.h"
#include "service/api/search.h"
#include "wallet/recovery/blind_spot.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using wallet::HistoryEntry;
using wallet::HistoryQuery;

constexpr size_t kMaxPageEntries = 1'000;

Result<uint32_t> label_for(const std::optional<std::string>& status) {
  static const std::map<std::string, uint32_t> kStatuses = {{"committed", wallet::kCommittedLabel},
                                                            {"refused", wallet::kRefusedLabel},
                                                            {"rejected", wallet::kRejectedLabel}};
  if (!status) return 0;
  if (kStatuses.contains(*status)) return kStatuses.at(*status);
  return fail("bad_request", "`status` is committed, refused or rejected");
}

RequestState state_in(const HistoryEntry& entry, const wallet::Decision& own) {
  return {own.request, entry.clerk, entry.unix_time_ms, own.outcome, entry.position};
}

// What the entries mean for the caller, by their sequence numbers. It stands apart from them, since
// they are the same for every clerk.
json for_caller(const Context& context, const Call& call, std::span<const HistoryEntry> entries,
                bool has_times_of_entry) {
  json all = json::object();
  for (const HistoryEntry& entry : entries) {
    const auto* own = std::get_if<wallet::Decision>(&entry.what);
    if (own == nullptr) continue;
    const RequestState state = state_in(entry, *own);
    json added;
    for (const auto& plugin : context.plugins.all()) {
      plugin->add_for_caller(context, call, state, added);
    }
    const auto latest = context.wallet.find(own->request.operation, own->request.ref);
    if (latest && *latest && (*latest)->request.round > own->request.round) {
      added["tried_again"] = true;
    }
    if (has_times_of_entry && latest && *latest && (*latest)->position == entry.position)
      added["entered_at"] = time_text((*latest)->entered_ms);
    if (!added.is_null()) all[std::to_string(entry.sequence)] = std::move(added);
  }
  return all;
}

// Reads from the store until it has a page of the entries that the search names.
struct Reading {
  Context& context;
  Call::Ptr call;
  Search search;
  HistoryQuery query;
  size_t limit = 0;
  Slots::Slot slot{};
  json as_of =
      json();  // Only if the entries may be out of date. Nobody is then told to act on them.
  bool is_by_receipt = false;
  std::vector<HistoryEntry> found{};
  json for_you = json::object();

  // With wallet::Wallet::history for the first page, and `more_history` for the rest.
  void read(decltype(&wallet::Wallet::history) read_page) && {
    wallet::Wallet& wallet = context.wallet;
    const HistoryQuery page = query;
    (wallet.*read_page)(page, [reading = std::move(*this)](auto entries) mutable {
      if (!entries) return reading.call->send_error(entries.error());
      for (const HistoryEntry& entry : *entries) {
        if (reading.search.names(entry)) reading.found.push_back(entry);
      }
      if (entries->size() < reading.query.limit || reading.found.size() > reading.limit) {
        return std::move(reading).end_receipts();
      }
      if (!reading.call->is_wanted()) return;
      reading.query.until_sequence = entries->back().sequence;
      reading.query.limit = kMaxPageEntries;
      std::move(reading).read(&wallet::Wallet::more_history);
    });
  }

  // Gives each entry, from `first` on, the balances after the last entry of its receipt, which the
  // search may not name.
  void end_receipts(size_t first = 0) && {
    constexpr size_t kMostEntriesOfAReceipt = 256;
    if (!is_by_receipt || first >= std::min(limit, found.size()))
      return std::move(*this).reply_when_fresh();
    const ledger::Position position = found[first].position;
    const uint64_t sequence = found[first].sequence;
    const HistoryQuery rest{.from_sequence = sequence,
                            .until_sequence = sequence + kMostEntriesOfAReceipt,
                            .newest_first = false,
                            .limit = kMostEntriesOfAReceipt};
    wallet::Wallet& wallet = context.wallet;
    wallet.more_history(
        rest, [reading = std::move(*this), first, position](const auto& entries) mutable {
          if (!entries) return reading.call->send_error(entries.error());
          notes::Values after = reading.found[first].after;
          for (const HistoryEntry& entry : *entries)
            after = entry.position == position ? entry.after : after;
          for (; first < reading.found.size() && reading.found[first].position == position; ++first)
            reading.found[first].after = after;
          std::move(reading).end_receipts(first);
        });
  }

  // The history can be read without fresh books too. It then tells nobody to act.
  void reply_when_fresh() && {
    const bool waits =
        as_of.is_null() && std::ranges::any_of(found, [&](const HistoryEntry& entry) {
          const auto* own = std::get_if<wallet::Decision>(&entry.what);
          return own != nullptr && awaits_fresh_books(context, *call, state_in(entry, *own));
        });
    if (!waits) return std::move(*this).reply();
    Context& owner = context;
    const Call::Ptr caller = call;
    owner.fresh_books.await(caller,
                            [rest = std::move(*this)]() mutable { std::move(rest).reply(); });
  }

  void reply(size_t first = 0) && {
    const size_t count = std::min(limit, found.size());
    const size_t end = std::min(count, first + Slicer::kRows);
    for_you.update(
        for_caller(context, *call, std::span(found).first(end).subspan(first), is_by_receipt));
    if (end < count) {
      Context& owner = context;
      const Call::Ptr caller = call;
      return owner.in_next_slice(caller, [rest = std::move(*this), end]() mutable {
        std::move(rest).reply(end);
        return Result<>();
      });
    }
    json rest{{"next_before", found.size() > limit ? json(found[count - 1].sequence) : json()}};
    as_of.is_null() ? rest["for_you"] = std::move(for_you) : rest["as_of"] = std::move(as_of);
    context.reply_with_list(
        call, "entries", count,
        [views = context.views(), found = std::move(found)](size_t index) {
          return views.entry(found[index]);
        },
        std::move(rest));
  }
};

using ReadFrom = std::function<Result<>(uint64_t sequence)>;
using Entries = std::vector<HistoryEntry>;

// A program may have had the number from another store, before a recovery, and for another entry.
// The page, which sends no token, asks only by numbers that it has just read here.
Result<> check_is_unambiguous(const Context& context, const Call& call, const Cursor& cursor,
                              const HistoryEntry& entry) {
  if (!cursor.check.empty() || !net::find_header(call.request.headers, "Authorization")) return {};
  const auto blind_spot = wallet::BlindSpot::load(context.wallet.store());
  PLEDGER_TRY(blind_spot);
  if (entry.position >= blind_spot->end) return {};
  return fail(
      "bad_request",
      "`after` is from before a recovery of the ledger, and another copy of this wallet may "
      "have given that sequence to another entry: give the entry's `event_id`, or read "
      "again from the start");
}

// Runs `found` with the next sequence if the history has this entry, and otherwise `missing`.
void look_for_entry(Context& context, const Call::Ptr& call, const Cursor& cursor, ReadFrom found,
                    std::function<Result<>()> missing) {
  context.wallet.more_history(
      cursor.where_to_look(), [&context, call, cursor, found = std::move(found),
                               missing = std::move(missing)](const Result<Entries>& read) {
        if (!read && read.error().code != "catching_up") return call->send_error(read.error());
        const Entries near = read.value_or(Entries());
        const auto entry = std::ranges::find_if(near, std::bind_front(&Cursor::names, cursor));
        const Result<> done =
            entry == near.end()
                ? missing()
                : check_is_unambiguous(context, *call, cursor, *entry).and_then([&] {
                    return found(entry->sequence + 1);
                  });
        if (!done) call->send_error(done.error());
      });
}

// Runs `read` if the cursor is zero or names an entry. Any other is from another ledger or member,
// or was lost, and going on from it would pass over entries. Another copy of this wallet may have
// given it a moment ago, so it is refused only once this one has caught up.
Result<> from_cursor(Context& context, const Call::Ptr& call, const std::optional<Cursor>& cursor,
                     const ReadFrom& read) {
  if (!cursor || (cursor->sequence == 0 && cursor->check.empty())) return read(cursor ? 1 : 0);
  const Cursor& after = *cursor;
  const auto refuse = []() -> Result<> {
    return fail("bad_request",
                "`after` is not the sequence of any entry of this member on this ledger: check "
                "where it came from, or read again from the start");
  };
  look_for_entry(context, call, after, read, [=, &context] {
    return with_fresh_seal(context, call, [=, &context](const wallet::SealView&) {
      look_for_entry(context, call, after, read, refuse);
      return Result<>();
    });
  });
  return {};
}

enum class Freshness : uint8_t { current, last_known };

template <Freshness kFreshness>
Result<> show_history(Context& context, const Call::Ptr& call) {
  Input input = query_of(*call);
  const size_t limit = input.number("limit", 1, kMaxPageEntries).value_or(50);
  const auto before = input.number("before", 0, HistoryQuery::kNoEnd);
  const auto after = Cursor::read(input);
  const auto label = label_for(input.optional_text("status"));
  const std::string by = input.optional_text("by").value_or("entry");
  if (by != "entry" && by != "receipt") return fail("bad_request", "`by` is entry or receipt");
  const auto search = Search::read(context, input);
  PLEDGER_TRY(search);
  PLEDGER_TRY(label);
  HistoryQuery query = search->to_query();
  query.until_sequence = before.value_or(HistoryQuery::kNoEnd);
  query.with_labels |= *label;
  query.limit = limit + 1;
  query.is_abandoned = [call] { return !call->is_wanted(); };
  const auto slot = query.containing.empty() ? Slots::Slot() : context.search_slots.take();
  PLEDGER_TRY(slot);
  Reading reading{context, call, *search, std::move(query), limit, *slot};
  reading.is_by_receipt = by == "receipt";
  if (kFreshness == Freshness::last_known) {
    const auto head = current_seal(context);
    PLEDGER_TRY(head);
    const ledger::SealHeader& seal = (*head)->header;
    reading.as_of = {{"seal", seal.number}, {"time", time_text(seal.unix_time_ms)}};
    uint64_t& until = reading.query.until_sequence;
    until = std::min(until, wallet::sequence_after(seal.end - 1));
  }
  return from_cursor(context, call, after, [reading](uint64_t sequence) {
    Reading from_there = reading;
    from_there.query.from_sequence = sequence;
    std::move(from_there)
        .read(kFreshness == Freshness::current ? &wallet::Wallet::history
                                               : &wallet::Wallet::more_history);
    return Result<>();
  });
}

Result<> stream_events(Context& context, const Call::Ptr& call) {
  json given(call->request.query());
  if (const auto id = net::find_header(call->request.headers, "Last-Event-ID"))
    given["after"] = *id;
  Input query(std::move(given));
  const std::optional<Cursor> after = Cursor::read(query);
  PLEDGER_TRY(query.check());
  return from_cursor(context, call, after, [&context, call](uint64_t sequence) {
    return context.events.subscribe(call, sequence);
  });
}

}  // namespace

Routes history_routes() {
  return {with_query({"GET", "/v1/history", Role::view, show_history<Freshness::current>}),
          with_query(
              {"GET", "/v1/history/last-known", Role::view, show_history<Freshness::last_known>}),
          with_query({"GET", "/v1/events", Role::view, stream_events})};
}

}  // namespace pledger::service
