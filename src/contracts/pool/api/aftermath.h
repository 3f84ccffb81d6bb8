// What the API shows of a request after it has committed: where a payment stands, and whether the
// request has been undone.
#pragma once

#include "contracts/pool/wallet/engine.h"
#include "service/api/context.h"

namespace pledger::service {

// These add `payment` and `undone` to a view, where they apply. Call them on the wallet's loop.
void add_aftermath(const pool::Engine& engine, const RequestState& state, nlohmann::json& view);
void add_aftermath(const pool::Engine& engine, const wallet::HistoryEntry& entry,
                   nlohmann::json& view);

// Adds `undone` if the bank has cancelled, reversed or written back this request of its own.
void add_correction(const pool::Engine& engine, const RequestState& state, nlohmann::json& view);

// Whether it has committed, and a later seal could change what `add_aftermath` shows.
bool may_be_undone(const RequestState& state);

// As Plugin::when_presentable. A repeated stop or resumption that no longer holds fails with
// `undone`.
void when_aftermath_is_known(Context& context, const RequestState& state, bool is_repeat,
                             Callback<Result<>> done);

// Where the payment that an entry is about stood just before a time, if it is about one.
Result<std::optional<pool::PaymentStatus>> payment_status_at(const pool::Engine& engine,
                                                             const wallet::HistoryEntry& entry,
                                                             uint64_t time_ms);

}  // namespace pledger::service
