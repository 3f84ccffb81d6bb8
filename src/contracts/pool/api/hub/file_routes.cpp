// Giving orders to the hub. A file is saved first, then a mark commits, and only then does the hub
// see the file. So any store that lacks the file finds out from the ledger that it is out of date,
// and that the file's reference is used up.
//
// The hub may have lost any answer, so each giving counts as the first: it needs every order in the
// file to be current. Otherwise the file is withheld, and its other orders wait for a person.
#include "contracts/pool/api/hub/views.h"
#include "contracts/pool/api/plugin.h"
#include "crypto/hash.h"
#include "crypto/random.h"
#include "iso20022/credit_transfer.h"
#include "notes/ref.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::hub {
namespace {

// The references under which there was nothing to take. A call that was delayed must not take
// orders under one, once the hub has been told that it has none.
constexpr std::string_view kEmptyTable = "hub_empty_files.1";
// By reference: when its clerk took the file, as the audit trail dates it. Release 0.7 wrote none.
constexpr std::string_view kTakenTable = "hub_files_taken.1";

constexpr std::array kFileStages{"unmarked", "given", "withheld"};

json file_json(const Hub& /*hub*/, const WireFile& file) {
  return {{"ref", file.id},
          {"status", kFileStages.at(static_cast<size_t>(file.stage))},
          {"message_id", text_or_null(file.message_id)},
          {"taken_by", file.clerk},
          {"taken_at", service::time_text(file.taken_ms)},
          {"count", file.count},
          {"total", to_string(file.total)}};
}

Result<std::vector<Order>> orders_to_take(Hub& hub) {
  std::vector<Order> taken;
  notes::Amount total;
  for (uint64_t after = 0;;) {
    auto some = hub.orders.table().oldest(OrderStage::ready, after, kMostAtOnce);
    PLEDGER_TRY(some);
    if (some->empty()) return taken;
    after = some->back().number;
    for (Order& order : *some) {
      if (hub.accounts.payee_of(order.borrower) == nullptr) continue;  // It is the cheapest test.
      const auto obstacle = hub.obstacle_to(order);
      PLEDGER_TRY(obstacle);
      if (*obstacle && (*obstacle)->code == "closed")  // Unlike the others, it will not pass.
        hub.orders.move(order, OrderStage::rejected, (*obstacle)->message);
      if (*obstacle) continue;
      total += order.amount;
      if (taken.size() == kMostAtOnce || !in_range(total)) return taken;
      taken.push_back(std::move(order));
    }
  }
}

// An acceptance may name a day ahead. Otherwise the money goes today, by its line's calendar.
pool::Date day_to_wire(const Hub& hub, const Order& order) {
  const pool::Payment payment =
      hub.payment_of(order).value_or(std::nullopt).value_or(pool::Payment());
  const auto terms = pool::unpack_details(payment.details).value().terms;
  const pool::Date today =
      date_at(hub.context.wallet.clock().now_ms(), terms.value_or(pool::LineTerms()).offset);
  return std::max(today, order.value_date.value_or(today));
}

void put_in_file(Hub& hub, std::vector<Order> orders, WireFile& file) {
  file.message_id = short_id(kMessagePrefix, crypto::random<Digest<struct FileTag>>().bytes);
  file.count = orders.size();
  std::map<pool::Date, iso20022::Batch> batches;
  std::vector<std::string> ids;
  for (Order& order : orders) {
    const pool::Date day = day_to_wire(hub, order);
    iso20022::Batch& batch = batches[day];
    if (batch.id.empty())
      batch = {fmt::format("{}-{}", file.message_id, batches.size()), to_string(day), {}};
    order.tenure = hub.state().tenures;
    order.file = file.id;
    order.batch = batch.id;
    order.account = *hub.accounts.payee_of(order.borrower);
    batch.transfers.push_back(
        {order.instruction_id(), order.id, order.uetr(), order.amount, *order.account, order.ref});
    hub.orders.move(order, OrderStage::sent, "");
    ids.push_back(order.id);
    file.total += order.amount;
  }
  iso20022::Initiation initiation{
      file.message_id, file.taken_ms, hub.state().own_accounts.at(0), {}};
  for (auto& [day, batch] : batches) initiation.batches.push_back(std::move(batch));
  hub.files.put(file, file.stage);
  save_contents(hub.context.wallet.store(), file, ids, write_initiation(initiation));
  hub.note_message(file);
  hub.context.marks.want_named(file.id);
}

Result<std::optional<WireFile>> find_file(const Hub& hub, const std::string& ref) {
  auto file = hub.files.find(ref);
  return !file || *file ? file
                        : hub.context.wallet.store().get_as<WireFile>(kEmptyTable, encode(ref));
}

// A bank that has debited or rejected a transfer shows that the hub has had its file. A
// cancellation that is still open does not count, since it will be withdrawn.
bool is_current(const Hub& hub, const WireFile& file, const Order& order) {
  if (order.file != file.id) return false;
  if (file.stage == WireFile::Stage::unmarked && !order.is_unheard_of()) return false;
  if (order.stage == OrderStage::confirmed) return !order.debit.empty();
  if (order.stage == OrderStage::unknown || order.tenure != hub.state().tenures) return false;
  return order.stage != OrderStage::sent ||
         !service::is_never_wired(hub.context, to_string(order.payment));
}

Result<> check_is_current(Hub& hub, const WireFile& file) {
  const auto orders = hub.orders_of(file);
  PLEDGER_TRY(orders);
  if (file.stage != WireFile::Stage::withheld &&
      std::ranges::all_of(*orders, std::bind_front(is_current, std::cref(hub), std::cref(file))))
    return {};
  PLEDGER_TRY(hub.withhold(file.id));
  PLEDGER_TRY(hub.doubt_orders_of(file));
  return fail("undone",
              "this file is withheld, since a restore, a recovery, an administrator or a bank's "
              "news has put one of its orders in doubt. Go on with a new reference");
}

Result<> give(Hub& hub, const Call::Ptr& call, WireFile file) {
  if (file.clerk != call->clerk.name) {
    return fail("conflict", file.clerk + " took the file with this reference, and wires it");
  }
  const auto taken_ms = hub.context.wallet.store().get_as<uint64_t>(kTakenTable, encode(file.id));
  PLEDGER_TRY(taken_ms);
  if (hub.context.audit_trail.was_removed_since(file.clerk, taken_ms->value_or(file.taken_ms))) {
    return fail("conflict",
                "an earlier clerk of your name took the file with this reference: go on with a "
                "new one");
  }
  // The hub asks for it no more after this refusal, so what it changes must last.
  if (Result<> current = check_is_current(hub, file); !current) {
    hub.context.wallet.store().when_durable(
        [call, error = std::move(current.error())] { call->send_error(error); });
    return {};
  }
  // It may have waited for the mark. A 401 or a 403 would say that no file had been saved.
  if (!call->check_may_resume()) {
    return fail("catching_up",
                "the file is saved, but your access changed while this call waited: send the call "
                "again");
  }
  if (file.stage == WireFile::Stage::unmarked)
    hub.files.put(file, std::exchange(file.stage, WireFile::Stage::given));
  const auto orders = orders_in(hub.context.wallet.store(), file);
  const auto xml = xml_of(hub.context.wallet.store(), file);
  PLEDGER_TRY(orders);
  PLEDGER_TRY(xml);
  json reply = file_json(hub, file);
  reply["orders"] = *orders;
  reply["xml"] = text_or_null(*xml);
  hub.context.reply_when_durable(call, std::move(reply));
  return {};
}

Result<> give_if_marked(Hub& hub, const Call::Ptr& call, const std::string& ref, bool is_marked) {
  PLEDGER_TRY(hub.heed_tenure());
  auto file = hub.files.find(ref);
  PLEDGER_TRY(file);
  const WireFile& found = file->value();
  if (found.stage == WireFile::Stage::unmarked && !is_marked) {
    return fail(
        "catching_up",
        "the file is saved, and leaves once the ledger has a mark of it: send the call again");
  }
  return give(hub, call, found);
}

Result<> answer_with(Hub& hub, const Call::Ptr& call, const WireFile& file) {
  constexpr std::chrono::seconds kPatience{20};
  if (file.stage != WireFile::Stage::unmarked || file.clerk != call->clerk.name)
    return give(hub, call, file);
  hub.context.marks.when_recorded(
      kPatience, hub.context.lifetime.guard([&hub, call, ref = file.id](bool is_marked) {
        if (const Result<> given = give_if_marked(hub, call, ref, is_marked); !given)
          call->send_error(given.error());
      }));
  return {};
}

// Another copy of the wallet may have cancelled an acceptance, so it takes only on fresh books.
Result<> take_on_fresh_books(Hub& hub, const Call::Ptr& call, const std::string& ref,
                             bool must_be_new) {
  Context& context = hub.context;
  const auto known = find_file(hub, ref);
  PLEDGER_TRY(known);
  if (*known && must_be_new && (*known)->stage != WireFile::Stage::unmarked) {
    return fail("conflict", fmt::format("a file was taken as {} at {}, so choose another name", ref,
                                        service::time_text((*known)->taken_ms)));
  }
  if (*known) return answer_with(hub, call, **known);
  PLEDGER_TRY(context.restore.check_confirmed());
  PLEDGER_TRY(context.wallet.losses().check_confirmed());
  PLEDGER_TRY(check_fresh(context, *call));
  PLEDGER_TRY(context.wallet.follower().check_key());
  PLEDGER_TRY(context.wallet.clock().check_is_sure());
  const Result<bool> is_lost = context.marks.has_lost_one_named(ref);
  PLEDGER_TRY(is_lost);
  if (*is_lost) {
    return fail("undone",
                "a file was taken under this reference after the backup from which the wallet was "
                "restored. Go on with a new reference");
  }
  auto orders = orders_to_take(hub);
  PLEDGER_TRY(orders);
  WireFile file{.id = ref, .clerk = call->clerk.name, .taken_ms = context.wallet.clock().now_ms()};
  context.wallet.store().put(kTakenTable, encode(ref),
                             encode(context.audit_trail.date_entry_by(file.clerk)));
  if (orders->empty()) {
    file.stage = WireFile::Stage::given;
    context.wallet.store().put(kEmptyTable, encode(ref), encode(file));
  } else {
    put_in_file(hub, std::move(*orders), file);
  }
  return answer_with(hub, call, file);
}

Result<> take_file(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  const Result<std::string> ref = notes::normalise_ref(body.text("ref")).map(notes::plain_ref);
  const bool must_be_new = body.flag("must_be_new");
  PLEDGER_TRY(body.check());
  PLEDGER_TRY(ref);
  const Result<Hub*> hub = hub_of(context);
  PLEDGER_TRY(hub);
  PLEDGER_TRY((*hub)->check_was_set_up());
  context.fresh_books.await(call, [hub = *hub, call, ref = *ref, must_be_new] {
    hub->when_up_to_date(call, [=] { return take_on_fresh_books(*hub, call, ref, must_be_new); });
  });
  return {};
}

Result<> list_files(Hub& hub, const Call::Ptr& call) {
  Input query = query_of(*call);
  return reply_with_page(hub, call, query, "files", hub.files, kFileStages, file_json);
}

}  // namespace

service::Routes file_routes() {
  using service::Role;
  return {service::with_query({"GET", "/v1/wire-files", Role::view, with_hub<list_files>}),
          service::repeatable({"POST", "/v1/wire-files", Role::settle, take_file})};
}

}  // namespace pledger::hub
