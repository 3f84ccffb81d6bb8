#include "service/api/lookalikes.h"

#include <fmt/format.h>

#include "wallet/requests/like_index.h"

namespace pledger::service {
namespace {

using MaybeState = std::optional<RequestState>;

// By another copy of the wallet, or before a restore.
bool was_entered_elsewhere(const RequestState& other) {
  return other.outcome && (other.clerk.empty() || other.clerk == wallet::kUnknownClerk);
}

Result<> as_lookalike(const wallet::Wallet& wallet, std::string_view subject,
                      const RequestState& other, std::string_view remedy) {
  return fail("lookalike",
              fmt::format("{} may repeat the {} \"{}\", whose reference is nearly the same: {}, or "
                          "state that this one is different",
                          subject, wallet.catalogue().name_of(other.request.operation),
                          other.request.ref, remedy));
}

Result<MaybeState> find_lookalike(const wallet::Wallet& wallet, const wallet::Request& request,
                                  const IsExcused& is_excused) {
  const auto refs = wallet.refs_like(request);
  PLEDGER_TRY(refs);
  if (refs->empty()) return std::nullopt;
  // It may be known under its plain form.
  const auto own = wallet.find(request.operation, request.ref);
  PLEDGER_TRY(own);
  wallet::Request respelt = request;
  for (const std::string& ref : *refs) {
    if (*own && (*own)->request.ref == ref) continue;
    const auto answer = wallet.find(request.operation, ref);
    PLEDGER_TRY(answer);
    // `find` gives a request under its plain form too.
    if (!*answer || (*answer)->request.ref != ref) continue;
    // A try that failed must not hide one that stands, nor the reverse.
    respelt.ref = ref;
    for (const auto& other : {answer, wallet.find_last_try(request.operation, ref),
                              wallet.find_lasting_commit(respelt)}) {
      PLEDGER_TRY(other);
      if (*other && wallet.catalogue().may_be_one(request, (*other)->request) &&
          !(is_excused && is_excused(**other))) {
        return other;
      }
    }
  }
  return std::nullopt;
}

// Among the requests, and the rows of files that have yet to reach the desk.
Result<MaybeState> find_any_lookalike(const Context& context, const wallet::Request& request,
                                      const IsExcused& is_excused) {
  const wallet::Catalogue& catalogue = context.wallet.catalogue();
  auto entered = find_lookalike(context.wallet, request, is_excused);
  if (!entered || *entered) return entered;
  const auto rows = context.plugins.owner_of(request.operation, catalogue).unentered_like(request);
  PLEDGER_TRY(rows);
  for (const wallet::Request& row : *rows) {
    if (catalogue.may_be_one(request, row) && !(is_excused && is_excused({row})))
      return RequestState{row};
  }
  return std::nullopt;
}

IsExcused or_entered_here(const IsExcused& is_excused) {
  return [is_excused](const RequestState& other) {
    return !was_entered_elsewhere(other) || (is_excused && is_excused(other));
  };
}

// Whether every lookalike of the request is one of `before` too.
bool brings_no_new_question(const wallet::Catalogue& catalogue, const wallet::Request& request,
                            const wallet::Request& before) {
  return catalogue.may_be_one(request, before) &&
         std::ranges::includes(catalogue.groups_of(before), catalogue.groups_of(request));
}

}  // namespace

bool may_repeat_a_forgotten_one(const wallet::Wallet& wallet, const wallet::Request& request) {
  return !check_unlike_unseen_others(wallet, request);
}

Result<> check_unlike_others(const Context& context, const wallet::Request& request,
                             const Retry& retry, const IsExcused& is_excused) {
  const wallet::Wallet& wallet = context.wallet;
  if (Result<> unlike = context.approvals.claims.check_unlike(request); !unlike) {
    const auto own = wallet.find(request.operation, request.ref);
    if (!own || retry.starts_afresh(context, *own)) return unlike;
  }
  auto other = find_any_lookalike(context, request, is_excused);
  if (other && !*other) return {};
  const auto own = wallet.find(request.operation, request.ref);
  PLEDGER_TRY(own);
  if (*own && !retry.starts_afresh(context, *own)) return {};
  // If it asks what it asked before, the clerk of the later of the two has had the question, unless
  // that clerk's wallet did not know of the earlier one.
  if (*own && brings_no_new_question(wallet.catalogue(), request, (*own)->request))
    other = find_lookalike(wallet, request, or_entered_here(is_excused));
  PLEDGER_TRY(other);
  return *other ? as_lookalike(wallet, "this", **other, "use that reference") : Result<>();
}

Result<> check_unlike_unless(bool is_different, const Context& context,
                             const wallet::Request& request, const Retry& retry) {
  if (!is_different) return check_unlike_others(context, request, retry);
  const auto own = context.wallet.find(request.operation, request.ref);
  PLEDGER_TRY(own);
  if (retry.starts_afresh(context, *own))
    wallet::note_as_different(context.wallet.store(), request);
  return {};
}

Result<> check_unlike_unseen_others(const wallet::Wallet& wallet, const wallet::Request& held,
                                    const IsExcused& is_excused) {
  const auto unseen = find_lookalike(wallet, held, or_entered_here(is_excused));
  PLEDGER_TRY(unseen);
  if (!*unseen) return {};
  return as_lookalike(wallet, fmt::format("\"{}\"", held.ref), **unseen, "reject it");
}

}  // namespace pledger::service
