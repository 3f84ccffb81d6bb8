// What a party may choose to show a lender or an auditor, and how they check it.
#include <future>
#include <thread>

#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/state_of.h"
#include "disclosure/api/plugin.h"
#include "disclosure/extract.h"
#include "disclosure/full_statement.h"
#include "disclosure/receipt.h"
#include "notes/earlier_keys.h"
#include "proof/mock.h"
#include "service/api/download.h"
#include "service/api/member_names.h"
#include "service/api/orders.h"
#include "wallet/history/own_rows.h"

namespace pledger::service {
namespace {

using disclosure::Json;
using disclosure::LedgerReader;
using Entries = std::vector<wallet::HistoryEntry>;
using Promise = std::shared_ptr<std::promise<Result<Entries>>>;

constexpr Duration kPatienceForSeal = std::chrono::seconds(10);
constexpr size_t kMaxExtractBytes = 32 << 20;

notes::ViewingKey own_key(const Context& context) {
  return notes::viewing_key(notes::spending_key(context.setup.seed));
}

// Answers with `work(reader)`.
template <class Work>
Result<> read_ledger(Context& context, const Call::Ptr& call, Work work) {
  if (!context.setup.endpoints)
    return fail("ledger_unreachable", "this wallet has no way to read the ledger again");
  const disclosure::Source source{context.setup.validators, context.setup.endpoints,
                                  context.setup.hosting.value_or(Hosting()).book_reading};
  auto read = [source, work = std::move(work)](std::stop_token stop) mutable {
    LedgerReader reader(source, std::move(stop));
    return work(reader);
  };
  // In an outage a reader would hold its thread for a minute.
  return with_fresh_seal(context, call,
                         [&context, call, read = std::move(read)](const wallet::SealView&) mutable {
                           return context.slow_calls.run(call, std::move(read));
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
  context.audit_trail.add(call->clerk.name, "exported the viewing key");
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
  text += R"(,"later_entries":)" + std::to_string(made.later_entries) + "}\n";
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

Result<> make_own_statement(Context& context, const Call::Ptr& call, std::optional<uint64_t> seal) {
  return read_ledger(context, call,
                     [call, read = history_reader(context), seal, key = own_key(context),
                      head = context.wallet.follower().head()](LedgerReader& reader) {
                       const disclosure::OwnHistory history{
                           head, std::bind_front(read, reader.stop_token())};
                       return disclosure::make_own_statement(reader, history, key, seal,
                                                             sender_to(call, reader.stop_token()))
                           .map(std::bind_front(rest_of_statement, call));
                     });
}

// Whatever the wallet's own seal can refute is refused now, before a long reply begins.
Result<> make_anothers_statement(Context& context, const Call::Ptr& call,
                                 const notes::ViewingKey& key, std::optional<uint64_t> seal) {
  const wallet::SealView& head = *context.wallet.follower().head();
  if (seal > head.header.number) return fail("not_found", "the ledger has no such seal");
  if (!head.registry().is_abridged()) PLEDGER_TRY(disclosure::member_shown_by(key, head));
  return read_ledger(context, call, [call, key, seal](LedgerReader& reader) {
    return disclosure::make_statement(reader, key, seal, sender_to(call, reader.stop_token()))
        .map(std::bind_front(rest_of_statement, call));
  });
}

Result<> make_statement(Context& context, const Call::Ptr& call) {
  Input input = body_of(*call);
  const std::optional<std::string> text = input.optional_text("viewing_key");
  const std::optional<uint64_t> seal = input.number("seal", 1, INT64_MAX);
  PLEDGER_TRY(input.check());
  std::optional<notes::ViewingKey> key;
  if (text)
    PLEDGER_TRY(notes::import_viewing_key(*text).map([&](const auto& read) { key = read; }));
  context.fresh_seal.await(kPatienceForSeal,
                           then_or_error(context, call, [&context, call, key, seal] {
                             return key ? make_anothers_statement(context, call, *key, seal)
                                        : make_own_statement(context, call, seal);
                           }));
  return {};
}

// The key that the member had when it made this row.
notes::ViewingKey key_of_row(const ledger::ScanRow& row, const notes::ViewingKey& key,
                             const notes::EarlierKeys& earlier_keys) {
  for (const auto& [number, earlier] : earlier_keys) {
    const notes::TagKey tag_key = notes::Channel::own(earlier).tag_key();
    if (notes::tag_of(tag_key, row.delivery.salt) == row.delivery.own_tag) return earlier;
  }
  return key;
}

net::HttpReply receipt_reply(const Json& receipt) {
  return json_reply(
      {{"receipt", receipt}, {"does_not_prove", disclosure::what_is_not_proved(receipt)}});
}

Result<> prove_receipt(Context& context, const Call::Ptr& call, const wallet::RequestState& state) {
  const wallet::SealView& head = *context.wallet.follower().head();
  const auto earlier = earlier_keys_of(head.fields, head.registry(), own_key(context));
  PLEDGER_TRY(earlier);
  const auto reply = [key = own_key(context), earlier, state](const disclosure::Located& located) {
    return disclosure::make_receipt(
               located, proof::MockProver(), key_of_row(located.rows.scan, key, *earlier),
               pool::from_wallet(wallet::Decision{state.request, *state.outcome}))
        .map(receipt_reply);
  };
  const auto rows = wallet::OwnRows::load(context.wallet.store(), state.position);
  PLEDGER_TRY(rows);
  if (!*rows) {
    return read_ledger(
        context, call,
        [reply, key = own_key(context), position = state.position](LedgerReader& reader) {
          return disclosure::locate(reader, key, position).and_then(reply);
        });
  }
  const disclosure::Located located{state.position,
                                    {(*rows)->scan, (*rows)->detail},
                                    (*rows)->unix_time_ms,
                                    pool::state_of(*context.wallet.follower().head())};
  return context.slow_calls.run(
      call, [reply, located](const std::stop_token&) { return reply(located); },
      context.setup.hosting.value_or(Hosting()).receipts);
}

Result<> make_receipt(Context& context, const Call::Ptr& call) {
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
  context.wallet.when_current(then_or_error(context, call, [&context, call, state = **found] {
    return prove_receipt(context, call, state);
  }));
  return {};
}

Result<> check_receipt(Context& context, const Call::Ptr& call) {
  return read_ledger(context, call, [receipt = json_in(*call)](LedgerReader& reader) {
    return disclosure::check_receipt(locate_as_stranger(reader), proof::MockVerifier(), receipt)
        .map([&] { return receipt_reply(receipt); });
  });
}

net::HttpReply extract_reply(const std::variant<Json, disclosure::Excess>& made) {
  const auto* excess = std::get_if<disclosure::Excess>(&made);
  if (excess == nullptr) return json_reply({{"extract", std::get<Json>(made)}});
  Json cuts = Json::array();
  for (const uint64_t cut_ms : excess->cuts_ms) cuts.push_back(time_text(cut_ms));
  return error_reply(excess->error(), {{"cuts", std::move(cuts)}});
}

Result<> make_extract(Context& context, const Call::Ptr& call) {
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
  return read_ledger(context, call, [selection, key = own_key(context)](LedgerReader& reader) {
    return disclosure::make_extract(reader, proof::MockProver(), key, selection).map(extract_reply);
  });
}

Result<> check_extract(Context& context, const Call::Ptr& call) {
  return read_ledger(context, call, [call](LedgerReader& reader) {
    const Json extract = json_in(*call);
    return disclosure::check_extract(reader, proof::MockVerifier(), extract).map([&] {
      return json_reply({{"extract", extract}});
    });
  });
}

class Disclosure final : public Plugin {
 public:
  Routes routes() const override {
    return {
        without_body({"POST", "/v1/disclosure/viewing-key", Role::administer, give_viewing_key}),
        repeatable({"POST", "/v1/disclosure/statements", Role::view, make_statement}),
        repeatable({"POST", "/v1/disclosure/receipts", Role::view, make_receipt}),
        repeatable({"POST", "/v1/disclosure/receipt-checks", Role::view, check_receipt}),
        repeatable({"POST", "/v1/disclosure/extracts", Role::view, make_extract}),
        repeatable({"POST", "/v1/disclosure/extract-checks", Role::view, check_extract,
                    kMaxExtractBytes})};
  }
};

}  // namespace
}  // namespace pledger::service

std::unique_ptr<pledger::service::Plugin> pledger::disclosure::make_plugin() {
  return std::make_unique<service::Disclosure>();
}
