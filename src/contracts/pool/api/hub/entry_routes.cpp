// Reading a bank's file, and what clerks do about the entries that wait for them.
#include "contracts/pool/api/hub/matching.h"
#include "contracts/pool/api/hub/views.h"
#include "contracts/pool/api/plugin.h"

namespace pledger::hub {
namespace {

json ids_json(const iso20022::SendersIds& ids) {
  return {{"message", text_or_null(ids.message)},
          {"batch", text_or_null(ids.batch)},
          {"instruction", text_or_null(ids.instruction)},
          {"end_to_end", text_or_null(ids.end_to_end)},
          {"uetr", text_or_null(ids.uetr)}};
}

json movement_json(const iso20022::Movement& movement) {
  json invoices = json::array();
  for (const auto& [names, paid] : movement.invoices)
    invoices.push_back({{"names", names}, {"amount", paid ? json(paid->amount) : json()}});
  return {{"account", movement.account},
          {"statement", text_or_null(movement.statement)},
          {"direction", movement.is_credit ? "credit" : "debit"},
          {"amount", movement.money.amount},
          {"currency", movement.money.currency},
          {"booked", movement.is_booked},
          {"reversal", movement.is_reversal},
          {"value_date", text_or_null(movement.date)},
          {"bank_refs", movement.bank_refs},
          {"ids", ids_json(movement.ids)},
          {"party", text_or_null(movement.party)},
          {"party_account", text_or_null(movement.party_account)},
          {"invoices", std::move(invoices)},
          {"remittance", movement.remittance},
          {"remark", text_or_null(movement.note)}};
}

json status_json(const iso20022::Status& status) {
  constexpr std::array kScopes{"message", "batch", "transfer"};
  return {{"scope", kScopes.at(static_cast<size_t>(status.scope))},
          {"ids", ids_json(status.ids)},
          {"code", status.code},
          {"reasons", status.reasons},
          {"remark", text_or_null(status.note)}};
}

json entry_json(const Hub& hub, const BankEntry& entry) {
  const iso20022::Movement* movement = entry.movement();
  json view{{"id", entry.id},
            {"status", kEntryStages.at(static_cast<size_t>(entry.stage))},
            {"read_at", service::time_text(entry.read_ms)},
            {"reason", entry.reason.code.empty() ? json() : reason_json(entry.reason)},
            {"movement", movement ? movement_json(*movement) : json()},
            {"rejection", movement ? json() : status_json(std::get<iso20022::Status>(entry.what))},
            {"order", text_or_null(entry.order)},
            {"member", text_or_null(entry.borrower)},
            {"decided_by", text_or_null(entry.decided_by)},
            {"paybacks", json::array()}};
  if (movement == nullptr || !movement->is_credit) return view;
  const Paybacks paybacks = paybacks_of(hub.context, entry.id).value_or(Paybacks());
  for (const wallet::RequestState& state : paybacks.all)
    view["paybacks"].push_back(hub.context.views().state(state));
  if (const auto amount = amount_of(movement->money))
    view["unbooked"] = to_string(std::max(*amount - paybacks.standing, notes::Amount()));
  return view;
}

// Its slices follow one another with no rest. With the third of the loop that long
// work gets, a day's statement would miss its time. Its rows lie far apart, so small batches would
// also write each page many times. See journal/wire-orders.md.
void match_some(Hub& hub, const Call::Ptr& call, const service::Slots::Slot& slot,
                const std::shared_ptr<Matching>& matching) {
  wallet::Store& store = hub.context.wallet.store();
  Task slice = hub.context.lifetime.guard([=, &hub] {
    const Result<bool> has_more =
        call->check_may_resume().and_then([&] { return matching->advance(); });
    if (!has_more) return call->send_error(has_more.error());
    if (*has_more) return match_some(hub, call, slot, matching);
    const iso20022::BankFile& file = matching->file();
    const Matching::Counts& counts = matching->counts();
    hub.context.reply_when_durable(call, {{"kind", file.kind},
                                          {"message_id", text_or_null(file.id)},
                                          {"items", file.movements.size() + file.statuses.size()},
                                          {"repeated", counts.repeated},
                                          {"confirmed", counts.confirmed},
                                          {"booked", counts.booked},
                                          {"awaiting_approval", counts.awaiting_approval},
                                          {"rejected", counts.rejected},
                                          {"noted", counts.noted},
                                          {"waiting", counts.waiting}});
  });
  store.is_far_behind() ? store.in_next_slice(std::move(slice))
                        : hub.context.loop.post(std::move(slice));
}

// `use(file)` answers the call, or returns the error that refuses it.
Result<> with_bank_file(Hub& hub, const Call::Ptr& call, auto use) {
  return hub.context.offload(
      hub.context.setup.workers, hub.parsing_slots, call,
      [call] { return iso20022::read_bank_file(call->request.body); },
      [use](Result<iso20022::BankFile> file) { return std::move(file).and_then(use); });
}

// A payback that another copy of the wallet has entered must be known, so it reads on fresh books.
Result<> take_bank_file(Context& context, const Call::Ptr& call) {
  const Result<Hub*> found = hub_of(context);
  PLEDGER_TRY(found);
  Hub& hub = **found;
  PLEDGER_TRY(hub.check_was_set_up());
  const auto slot = hub.matching_slot.take();
  PLEDGER_TRY(slot);
  return with_bank_file(hub, call, [&hub, call, slot = *slot](iso20022::BankFile&& read) {
    const auto file = std::make_shared<iso20022::BankFile>(std::move(read));
    hub.context.fresh_books.await(call, [=, &hub] {
      hub.when_up_to_date(call, [=, &hub] {
        return check_fresh(hub.context, *call).map([&] {
          match_some(hub, call, slot, std::make_shared<Matching>(hub, call, std::move(*file)));
        });
      });
    });
    return Result<>();
  });
}

Result<> preview_bank_file(Context& context, const Call::Ptr& call) {
  const Result<Hub*> hub = hub_of(context);
  PLEDGER_TRY(hub);
  PLEDGER_TRY((*hub)->check_is_a_banks());
  const auto slot = (*hub)->parsing_slots.take();  // It keeps the file until the reply has gone.
  PLEDGER_TRY(slot);
  return with_bank_file(**hub, call, [&context, call, slot = *slot](iso20022::BankFile&& file) {
    json rest{{"kind", file.kind}, {"message_id", text_or_null(file.id)}};
    const size_t movements = file.movements.size();
    const size_t count = movements + file.statuses.size();
    const auto view = [=, file = std::move(file), held = slot](size_t index) -> json {
      if (index < movements) return {{"movement", movement_json(file.movements[index])}};
      return {{"status", status_json(file.statuses[index - movements])}};
    };
    context.reply_with_list(call, "items", count, view, std::move(rest));
    return Result<>();
  });
}

// It first follows the paybacks of the entries after that number.
Result<> list_entries_after(Hub& hub, const Call::Ptr& call, uint64_t after) {
  auto booking = hub.entries.oldest(EntryStage::booking, after, Slicer::kRows);
  PLEDGER_TRY(booking);
  for (BankEntry& entry : *booking) {
    PLEDGER_TRY(paybacks_of(hub.context, entry.id).map([&](const Paybacks& paybacks) {
      follow_paybacks(hub, entry, paybacks);
    }));
  }
  if (booking->size() < Slicer::kRows) {
    Input query = query_of(*call);
    return reply_with_page(hub, call, query, "entries", hub.entries, kEntryStages, entry_json);
  }
  hub.context.in_next_slice(call, [&hub, call, last = booking->back().number] {
    return list_entries_after(hub, call, last);
  });
  return {};
}

Result<> list_entries(Hub& hub, const Call::Ptr& call) { return list_entries_after(hub, call, 0); }

Result<BankEntry> entry_named(Hub& hub, const std::string& id) {
  auto found = hub.entries.find(iso20022::plain_id(id));
  PLEDGER_TRY(found);
  if (!*found) return fail("not_found", "no entry of a bank's file has this id");
  BankEntry& entry = **found;
  if (entry.stage != EntryStage::booking && entry.stage != EntryStage::booked) return entry;
  return paybacks_of(hub.context, entry.id).map([&](const Paybacks& paybacks) {
    follow_paybacks(hub, entry, paybacks);
    return entry;
  });
}

Result<> show_entry(Hub& hub, const Call::Ptr& call) {
  return entry_named(hub, call->parameter).map([&](const BankEntry& entry) {
    call->reply(entry_json(hub, entry));
  });
}

Result<std::vector<Part>> read_parts(const Hub& hub, std::vector<Input> stated,
                                     const iso20022::Movement& credit) {
  if (stated.empty()) return fail("bad_request", "`parts` lists at least one payback");
  service::MemberNames names(hub.context.wallet.follower().head()->registry());
  std::vector<Part> parts;
  for (Input& one : stated) {
    const auto borrower = names.find(one.text("member"));
    const auto amount = notes::parse_amount(one.text("amount"));
    json details = one.object("details");
    PLEDGER_TRY(one.check());
    PLEDGER_TRY(borrower);
    PLEDGER_TRY(amount);
    if (details.contains("wired")) return fail("bad_request", "a part's `amount` is what it wires");
    if (!details.contains("value_date") && !credit.date.empty())
      details["value_date"] = credit.date;
    parts.push_back({*borrower, *amount, std::move(details)});
  }
  return parts;
}

Result<> check_may_be_booked(const BankEntry& entry) {
  const iso20022::Movement* credit = entry.movement();
  if (credit == nullptr || !credit->is_credit) return fail("conflict", "only a credit is booked");
  if (!credit->is_booked) return fail("conflict", "the bank has not booked this credit yet");
  if (entry.stage == EntryStage::matched)
    return fail("conflict", "this credit is the sum of other entries: book those");
  if (entry.stage == EntryStage::dismissed)
    return fail("conflict", entry.decided_by + " has dismissed this credit, so it is not booked");
  if (!amount_of(credit->money))
    return fail("conflict", "only a credit in whole cents of USD can be booked");
  return {};
}

// Whether this very clerk has entered just these parts, and so is only sending the call again.
Result<bool> is_a_repeat(const Context& context, const Call& call, std::span<const Part> parts,
                         std::span<const wallet::RequestState> entered) {
  if (parts.size() != entered.size()) return false;
  service::ComingLoans coming(context.wallet);
  for (size_t at = 0; at < parts.size(); ++at) {
    if (entered[at].clerk != call.clerk.name) return false;
    const auto asked = request_for(context, entered[at].request.ref, parts[at], coming);
    PLEDGER_TRY(asked);
    if (!context.wallet.catalogue().same_content(*asked, entered[at].request)) return false;
  }
  return true;
}

// The caller says how many paybacks it has seen, so a call that is sent again adds none.
Result<> book_entry(Hub& hub, const Call::Ptr& call) {
  Input body = body_of(*call);
  std::vector<Input> stated = body.objects("parts", kMostParts);
  const size_t seen = body.has("after_paybacks") ? body.integer("after_paybacks") : 0;
  PLEDGER_TRY(body.check());
  Result<BankEntry> entry = entry_named(hub, call->parameter);
  PLEDGER_TRY(entry.and_then(check_may_be_booked));
  const auto parts = read_parts(hub, std::move(stated), *entry->movement());
  const auto before = paybacks_of(hub.context, entry->id);
  PLEDGER_TRY(parts);
  PLEDGER_TRY(before);
  const auto unseen = std::span(before->all).subspan(std::min(seen, before->all.size()));
  if (seen != before->all.size()) {
    const Result<bool> is_again = is_a_repeat(hub.context, *call, *parts, unseen);
    PLEDGER_TRY(is_again);
    if (!*is_again) {
      return fail("conflict",
                  fmt::format("nothing was booked, since this credit has {} paybacks by now: look "
                              "at them, and give that number as `after_paybacks`",
                              before->all.size()));
    }
    hub.context.reply_when_durable(call, entry_json(hub, *entry));
    return {};
  }
  const notes::Amount unbooked = amount_of(entry->movement()->money).value() - before->standing;
  notes::Amount left = unbooked;
  for (const Part& part : *parts) {
    left -= part.amount;
    if (left < notes::Amount())
      return fail("bad_amount", "only " + to_string(unbooked) + " of this credit is not booked");
  }
  service::ComingLoans coming(hub.context.wallet);
  const auto requests = requests_for(hub.context, entry->id, *parts, *before, coming);
  PLEDGER_TRY(requests);
  PLEDGER_TRY(enter_paybacks(hub, *call, *entry, *requests));
  entry->reason = {};
  entry->decided_by = call->clerk.name;
  hub.entries.put(*entry, std::exchange(entry->stage, EntryStage::booking));
  hub.context.reply_when_durable(call, entry_json(hub, *entry));
  return {};
}

Result<> dismiss_entries(Hub& hub, const Call::Ptr& call) {
  Input body = body_of(*call);
  const auto ids = body.optional_texts("ids").value_or(std::vector<std::string>());
  PLEDGER_TRY(body.check());
  if (ids.empty() || ids.size() > kMostAtOnce)
    return fail("bad_request", "`ids` lists from 1 to 1,000 entries");
  std::map<std::string, BankEntry> entries;
  for (const std::string& id : ids) {
    Result<BankEntry> entry = entry_named(hub, id);
    PLEDGER_TRY(entry);
    if (entry->stage != EntryStage::waiting && entry->stage != EntryStage::dismissed)
      return fail("conflict", entry->id + " does not wait for a clerk");
    entries.emplace(entry->id, *entry);
  }
  json views = json::array();
  for (auto& [id, entry] : entries) {
    if (entry.stage == EntryStage::waiting) {
      entry.decided_by = call->clerk.name;
      hub.entries.put(entry, std::exchange(entry.stage, EntryStage::dismissed));
    }
    views.push_back(entry_json(hub, entry));
  }
  hub.context.reply_when_durable(call, {{"entries", std::move(views)}});
  return {};
}

}  // namespace

service::Routes entry_routes() {
  using service::repeatable;
  using service::Role;
  return {
      repeatable({"POST", "/v1/bank-files", Role::settle, take_bank_file, iso20022::kMaxFileBytes}),
      repeatable({"POST", "/v1/bank-file-previews", Role::settle, preview_bank_file,
                  iso20022::kMaxFileBytes}),
      service::with_query({"GET", "/v1/bank-entries", Role::view, with_hub<list_entries>}),
      {"GET", "/v1/bank-entries/{id}", Role::view, with_hub<show_entry>},
      repeatable({"POST", "/v1/bank-entries/{id}/book", Role::enter, with_hub<book_entry>}),
      repeatable({"POST", "/v1/bank-entries/dismiss", Role::enter, with_hub<dismiss_entries>})};
}

}  // namespace pledger::hub
