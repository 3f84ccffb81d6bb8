// What a party may choose to show a lender or an auditor, and how they check it.
#include <future>
#include <thread>

#include "base/cores.h"
#include "contracts/pool/wallet/codes.h"
#include "disclosure/api/plugin.h"
#include "disclosure/extract.h"
#include "disclosure/full_statement.h"
#include "disclosure/receipt.h"
#include "proof/mock.h"
#include "service/api/download.h"
#include "service/api/member_names.h"
#include "service/api/orders.h"

namespace pledger::service {
namespace {

using disclosure::Inquiry;
using disclosure::Json;
using disclosure::LedgerReader;
using Entries = std::vector<wallet::HistoryEntry>;
using Promise = std::shared_ptr<std::promise<Result<Entries>>>;

constexpr Duration kPatienceForSeal = std::chrono::seconds(10);
constexpr size_t kMaxExtractBytes = 32 << 20;

notes::ViewingKey own_key(const Context& context) {
  return notes::viewing_key(notes::spending_key(context.setup.seed));
}

// How long the caller lets a reading of the ledger go on before it wants to hear of its progress.
std::optional<Duration> read_patience(Input& query) {
  return query.has("wait") ? std::optional(read_wait(query)) : std::nullopt;
}

Result<std::optional<Duration>> patience_of(const Call& call) {
  Input query = query_of(call);
  const std::optional<Duration> patience = read_patience(query);
  return query.check().map([&] { return patience; });
}

// Answers with `work(inquiry)`, as of the wallet's present head.
template <class Work>
Result<> inquire_now(Context& context, const Call::Ptr& call, std::optional<Duration> patience,
                     Work work) {
  if (!context.setup.endpoints)
    return fail("ledger_unreachable", "this wallet has no way to read the ledger again");
  const disclosure::Source source{context.setup.validators, context.setup.endpoints,
                                  context.setup.hosting.value_or(Hosting()).book_reading};
  return context.slow_calls.run(
      call,
      [source, patience, work = std::move(work), head = context.wallet.follower().head(),
       folder = context.setup.data / "readings",
       key = own_key(context)](std::stop_token stop) mutable -> Result<net::HttpReply> {
        LedgerReader reader(source, std::move(stop), patience);
        Result<net::HttpReply> reply = work(Inquiry{reader, head, folder, key});
        if (reply || reply.error().code != disclosure::kStillReading) return reply;
        const ledger::Position read = reader.records_read();
        return json_reply({{"records_read", read}, {"records", std::max(read, head->header.end)}},
                          202);
      });
}

// The same, once the wallet has all that had committed before the call.
template <class Work>
Result<> inquire(Context& context, const Call::Ptr& call, std::optional<Duration> patience,
                 Work work) {
  // In an outage a reader would hold its thread for a minute.
  return with_fresh_seal(context, call,
                         [&context, call, patience, work = std::move(work)](const auto&) mutable {
                           return inquire_now(context, call, patience, std::move(work));
                         });
}

// A callback for the end of a wait. It runs `step`, and an error from either becomes the reply.
template <class Step>
auto then_or_error(Context& context, const Call::Ptr& call, Step step) {
  return context.lifetime.guard([call, step = std::move(step)](const auto& waited) {
    const Result<> done = waited ? step() : fail(waited.error());
    if (!done) call->send_error(done.error());
  });
}

Result<> give_viewing_key(Context& context, const Call::Ptr& call) {
  context.audit_trail.add(call->event(EventType::key_exported), "exported the viewing key");
  context.reply_when_durable(call, {{"viewing_key", notes::export_viewing_key(own_key(context))}});
  return {};
}

constexpr std::string_view kStatementStart = "{\"statement\":{\"entries\":[\n";

// Streams a statement's entries from a slow call's thread, which waits while the client is behind.
disclosure::FullStatement::TakePart sender_to(const Call::Ptr& call, std::stop_token stop) {
  return [call, stop = std::move(stop)](const std::string& part) {
    if (!call->is_answered()) {
      call->begin_stream({{"Content-Type", "application/json"}});
      call->write(net::share(kStatementStart));
    }
    call->write(net::share(part));
    while (call->unsent_bytes() > kMostUnsentBytes && !stop.stop_requested()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  };
}

// What `sender_to` has not sent. The head comes last, since it is known only then.
net::HttpReply rest_of_statement(const Call::Ptr& call, const disclosure::FullStatement& made) {
  std::string text(call->is_answered() ? "" : kStatementStart);
  for (const std::string& part : made.entries) text += part;
  text += "\n]," + made.head.dump().substr(1);
  text += R"(,"later_entries":)";
  text += (made.later_entries ? std::to_string(*made.later_entries) : "null") + "}\n";
  return net::make_reply(200, "application/json", text);
}

// Lets a slow call's thread read the wallet's history. Each call blocks.
auto history_reader(Context& context) {
  auto ask =
      context.lifetime.guard([&context](const wallet::HistoryQuery& query, const Promise& promise) {
        context.wallet.more_history(
            query, [promise](Result<Entries> page) { promise->set_value(std::move(page)); });
      });
  return [&loop = context.loop, ask](const std::stop_token& stop,
                                     const wallet::HistoryQuery& query) -> Result<Entries> {
    const auto promise = std::make_shared<Promise::element_type>();
    loop.post([ask = ask, query, promise]() mutable { ask(query, promise); });
    auto page = promise->get_future();
    // A wallet that is stopping may never answer.
    while (!stop.stop_requested()) {
      if (page.wait_for(std::chrono::milliseconds(100)) == std::future_status::ready)
        return page.get();
    }
    return fail("busy", "the wallet is stopping");
  };
}

Result<> make_statement(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const std::optional<Duration> patience = read_patience(query);
  const bool counts_later = query.number("later_entries", 0, 1).value_or(1) == 1;
  PLEDGER_TRY(query.check());
  Input input = body_of(*call);
  const std::optional<std::string> text = input.optional_text("viewing_key");
  const disclosure::Period period{input.number("seal", 1, INT64_MAX), counts_later};
  PLEDGER_TRY(input.check());
  std::optional<notes::ViewingKey> key;
  if (text)
    PLEDGER_TRY(notes::import_viewing_key(*text).map([&](const auto& read) { key = read; }));
  const auto make = [call, key, period, read = history_reader(context)](const Inquiry& inquiry) {
    const std::stop_token& stop = inquiry.reader.stop_token();
    return (key ? disclosure::make_statement(inquiry, *key, period, sender_to(call, stop))
                : make_own_statement(inquiry, std::bind_front(read, stop), period.through,
                                     sender_to(call, stop)))
        .map(std::bind_front(rest_of_statement, call));
  };
  context.fresh_seal.await(kPatienceForSeal,
                           then_or_error(context, call, [&context, call, patience, make] {
                             return inquire(context, call, patience, make);
                           }));
  return {};
}

net::HttpReply receipt_reply(const Json& receipt) {
  return json_reply(
      {{"receipt", receipt}, {"does_not_prove", disclosure::what_is_not_proved(receipt)}});
}

Result<> prove_receipt(Context& context, const Call::Ptr& call, std::optional<Duration> patience,
                       const wallet::RequestState& state) {
  const wallet::SharedSeal& head = context.wallet.follower().head();
  const auto viewer = disclosure::Viewer::of(*head, own_key(context));
  PLEDGER_TRY(viewer);
  const auto reply = [viewer = *viewer, head,
                      state](const wallet::KeptRow& row) -> Result<net::HttpReply> {
    const auto opened = viewer.open(row);
    if (!opened) return fail("not_found", "this request is not in a transaction of the pool's");
    return disclosure::make_receipt(
               disclosure::Located::of(row, viewer.pool()), proof::MockProver(), opened->key,
               pool::from_wallet(wallet::Decision{state.request, *state.outcome}))
        .map([&](Json receipt) {
          return receipt_reply(
              disclosure::WithRows{std::move(receipt), disclosure::proofs_of(*head, {&row, 1})}
                  .joined());
        });
  };
  const auto stored = wallet::KeptRow::load(context.wallet.store(), state.position, viewer->id());
  PLEDGER_TRY(stored);
  if (disclosure::is_complete(*head, *stored)) {
    return context.slow_calls.run(
        call, [reply, row = **stored](const std::stop_token&) { return reply(row); },
        context.setup.hosting.value_or(Hosting()).receipts);
  }
  return inquire(
      context, call, patience,
      [reply, stored = *stored, position = state.position](const Inquiry& inquiry) {
        return complete_own_rows(inquiry, {&position, 1}, {stored}).and_then([&](const auto& rows) {
          return reply(rows.front());
        });
      });
}

Result<> make_receipt(Context& context, const Call::Ptr& call) {
  const auto patience = patience_of(*call);
  PLEDGER_TRY(patience);
  Input input = body_of(*call);
  const auto name = read_name(context, input);
  PLEDGER_TRY(name);
  const auto found = find_answer(context, *name);
  PLEDGER_TRY(found);
  if (*found && (*found)->request.operation != name->first) {
    return fail(held_by_another_operation(context, **found));
  }
  if (*found && !pool::is_pools((*found)->request.operation)) {
    return fail("bad_operation", "only the pool's requests have receipts");
  }
  if (!*found || !(*found)->outcome)
    return fail("not_found", "no such request has been committed or refused");
  context.wallet.when_current(
      then_or_error(context, call, [&context, call, patience, state = **found] {
        return prove_receipt(context, call, *patience, state);
      }));
  return {};
}

// `check` is check_receipt or check_extract.
template <class Check, class Reply>
Result<> check_document(Context& context, const Call::Ptr& call, Check check, Reply reply) {
  return patience_of(*call).and_then([&](std::optional<Duration> patience) {
    return inquire(context, call, patience, [call, check, reply](const Inquiry& inquiry) {
      const Json document = json_in(*call);
      return disclosure::WithRows::split(document)
          .and_then([&](const disclosure::WithRows& parts) {
            return check(std::bind_front(disclosure::locate_all, inquiry, parts.rows),
                         proof::MockVerifier(), parts.document);
          })
          .map([&] { return reply(document); });
    });
  });
}

Result<> check_receipt(Context& context, const Call::Ptr& call) {
  return check_document(context, call, disclosure::check_receipt, receipt_reply);
}

net::HttpReply extract_reply(const std::variant<Json, disclosure::Excess>& made) {
  const auto* excess = std::get_if<disclosure::Excess>(&made);
  if (excess == nullptr) return json_reply({{"extract", std::get<Json>(made)}});
  Json cuts = Json::array();
  for (const uint64_t cut_ms : excess->cuts_ms) cuts.push_back(time_text(cut_ms));
  return error_reply(excess->error(), {{"cuts", std::move(cuts)}});
}

Result<> make_extract(Context& context, const Call::Ptr& call) {
  const auto patience = patience_of(*call);
  PLEDGER_TRY(patience);
  Input input = body_of(*call);
  disclosure::Selection selection{input.time_ms("from").value_or(0),
                                  input.time_ms("until").value_or(UINT64_MAX), std::nullopt};
  const std::optional<std::string> counterparty = input.optional_text("counterparty");
  PLEDGER_TRY(input.check());
  if (selection.from_ms > selection.until_ms) return fail("bad_request", "`from` is after `until`");
  if (counterparty) {
    PLEDGER_TRY(current_seal(context)
                    .and_then([&](const wallet::SharedSeal& head) {
                      return MemberNames(head->registry()).find(*counterparty);
                    })
                    .map([&](notes::MemberId id) { selection.counterparty = id; }));
  }
  // The threads give way to the clerks' proofs, but not to those of a host's other members.
  const size_t threads = context.setup.hosting ? 1 : std::max<size_t>(usable_cores() / 2, 1);
  return inquire(context, call, *patience,
                 [selection, threads, read = history_reader(context),
                  storage = context.wallet.store().storage()](const Inquiry& inquiry) {
                   const proof::MockProver prover;
                   const disclosure::OwnBooks books{
                       std::bind_front(read, inquiry.reader.stop_token()), storage, prover,
                       threads};
                   return disclosure::make_extract(inquiry, books, selection).map(extract_reply);
                 });
}

Result<> check_extract(Context& context, const Call::Ptr& call) {
  return check_document(context, call, disclosure::check_extract,
                        [](const Json& extract) { return json_reply({{"extract", extract}}); });
}

Route may_read(Route route) { return repeatable(with_query(std::move(route))); }

class Disclosure final : public Plugin {
 public:
  Routes routes() const override {
    return {
        without_body({"POST", "/v1/disclosure/viewing-key", Role::administer, give_viewing_key}),
        may_read({"POST", "/v1/disclosure/statements", Role::view, make_statement}),
        may_read({"POST", "/v1/disclosure/receipts", Role::view, make_receipt}),
        may_read({"POST", "/v1/disclosure/receipt-checks", Role::view, check_receipt}),
        may_read({"POST", "/v1/disclosure/extracts", Role::view, make_extract}),
        may_read({"POST", "/v1/disclosure/extract-checks", Role::view, check_extract,
                  kMaxExtractBytes})};
  }
};

}  // namespace
}  // namespace pledger::service

std::unique_ptr<pledger::service::Plugin> pledger::disclosure::make_plugin() {
  return std::make_unique<service::Disclosure>();
}
