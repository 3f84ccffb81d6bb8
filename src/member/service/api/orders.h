// Reading a request from a call, and answering the call that entered it.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

// Fails with `bad_operation`.
Result<wallet::Operation> operation_named(const Context& context, std::string_view name);

// How long the call is willing to wait for a final answer.
Duration read_wait(Input& query);

// A call's wish to ask afresh under a reference that has been used.
struct Retry {
  static constexpr ledger::Position kAnyReceipt = INT64_MAX;

  bool is_asked = false;
  // The receipt of the failure that the caller saw. A later one is the answer to this very call, so
  // sending it again starts no further round.
  ledger::Position after_receipt = kAnyReceipt;

  // Whether the caller has seen this try's answer. A recovery may have given it another receipt.
  bool has_seen(const Context& context, const RequestState& state) const;
  // Whether the call makes a new request, given the one that holds the reference.
  bool starts_afresh(const Context& context, const std::optional<RequestState>& earlier) const;
  // Fails with `old_books` if the caller may have seen a failure that this wallet has not read. It
  // would take the call for a repeat, or start a round that is over.
  Result<> check_books(const Context& context, const Call& call,
                       const std::optional<RequestState>& earlier) const;
};
// Reads `try_again` and `after_receipt`.
Retry read_retry(Input& body);

// Reads `operation` and `ref`, and checks `input`: read its other values first.
Result<RequestName> read_name(const Context& context, Input& input, bool may_be_pair = false);
// The same, with `amount`, `counterparty` and `details`. If it `may_be_pair`, the name of a pair
// stands for its second half.
Result<wallet::Request> read_request(const Context& context, Input& input, bool may_be_pair = false,
                                     const Retry& retry = {});

// The request that answers for this name. Where two operations share their references, that is the
// last round of the one named, and only if it has had none, whatever holds the reference.
Result<std::optional<RequestState>> find_answer(const Context& context, const RequestName& name);

// The `conflict` for asking after an operation that never had this reference.
Error held_by_another_operation(const Context& context, const RequestState& holder);

// A request as the call's clerk sees it.
nlohmann::json view_for(const Context& context, const Call& call, const RequestState& state);

// Enters a request in the name of the call's clerk. `done` gets it once it is final or awaits
// approval, or else as it stands after `patience`. It is saved by then. `is_pair` is as in Order.
Result<> enter_and_wait(Context& context, Call& call, const wallet::Request& request,
                        bool try_again, Duration patience, Callback<const wallet::Answer&> done,
                        bool is_pair = false);

// A request that the call itself entered committed after the call arrived. So the books are fresh
// once they have it, and a first answer costs no further question to the validators.
void note_freshness(const Context& context, Call& call, const wallet::Answer& answer);

// As Plugin::awaits_fresh_books, for any contract's request.
bool awaits_fresh_books(const Context& context, const Call& call, const RequestState& state);

// Runs `done` once a view of the request would show what became of it: see
// Plugin::when_presentable. If the view needs fresh books and cannot have them, the call gets
// `catching_up` instead.
void when_presentable(Context& context, const Call::Ptr& call, const RequestState& state,
                      bool is_repeat, Callback<Result<>> done);

// Enters several in one write, each with its own `try_again`, and answers the call once all are as
// above. `shape` makes the reply of their views. An error may come after some were entered.
Result<> enter_all(Context& context, const Call::Ptr& call,
                   std::span<const wallet::Request> requests, const std::vector<bool>& try_again,
                   Duration patience, std::function<nlohmann::json(const nlohmann::json&)> shape);

// 200 for a final request, 202 for any other, or the error `conflict`.
void reply_with_answer(const Context& context, Call& call, const wallet::Answer& answer);

}  // namespace pledger::service
