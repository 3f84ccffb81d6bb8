#include "service/api/lookalikes.h"

#include <fmt/format.h>

namespace pledger::service {
namespace {

bool ask_the_same(const wallet::Wallet& wallet, const wallet::Request& one,
                  const wallet::Request& other) {
  return wallet.catalogue().same_content(one, other) ||
         wallet.catalogue().same_content(other, one) || wallet.catalogue().may_be_one(one, other);
}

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

}  // namespace

Result<std::vector<RequestState>> lookalikes_of(const wallet::Wallet& wallet,
                                                const wallet::Request& request) {
  std::vector<RequestState> found;
  const auto refs = wallet.refs_like(request.operation, request.ref);
  PLEDGER_TRY(refs);
  if (refs->empty()) return found;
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
      if (!*other || !ask_the_same(wallet, request, (*other)->request)) continue;
      found.push_back(**other);
      break;
    }
  }
  return found;
}

bool may_repeat_a_forgotten_one(const wallet::Wallet& wallet, const wallet::Request& request) {
  const auto others = lookalikes_of(wallet, request);
  return !others || std::ranges::any_of(*others, was_entered_elsewhere);
}

Result<> check_unlike_others(const Context& context, const wallet::Request& request,
                             const Retry& retry, const IsExcused& is_excused) {
  const wallet::Wallet& wallet = context.wallet;
  if (Result<> unlike = context.approvals.claims.check_unlike(request); !unlike) {
    const auto own = wallet.find(request.operation, request.ref);
    if (!own || retry.starts_afresh(context, *own)) return unlike;
  }
  auto others = lookalikes_of(wallet, request);
  const auto rows =
      context.plugins.owner_of(request.operation, wallet.catalogue()).unentered_like(request);
  PLEDGER_TRY(others);
  PLEDGER_TRY(rows);
  for (const wallet::Request& row : *rows) {
    if (ask_the_same(wallet, request, row)) others->push_back({row});
  }
  if (is_excused) std::erase_if(*others, is_excused);
  if (others->empty()) return {};
  const auto own = wallet.find(request.operation, request.ref);
  PLEDGER_TRY(own);
  if (*own && !retry.starts_afresh(context, *own)) return {};
  // If it asks what it asked before, the clerk of the later of the two has had the question, unless
  // that clerk's wallet did not know of the earlier one.
  if (*own && ask_the_same(wallet, request, (*own)->request)) {
    std::erase_if(*others, std::not_fn(was_entered_elsewhere));
    if (others->empty()) return {};
  }
  return as_lookalike(wallet, "this", others->front(), "use that reference");
}

Result<> check_unlike_unseen_others(const wallet::Wallet& wallet, const wallet::Request& held) {
  const auto others = lookalikes_of(wallet, held);
  PLEDGER_TRY(others);
  const auto unseen = std::ranges::find_if(*others, was_entered_elsewhere);
  if (unseen == others->end()) return {};
  return as_lookalike(wallet, fmt::format("\"{}\"", held.ref), *unseen, "reject it");
}

}  // namespace pledger::service
