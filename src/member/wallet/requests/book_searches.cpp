// The look-ups that give several requests.
#include <algorithm>

#include "notes/likeness.h"
#include "notes/ref.h"
#include "wallet/requests/book.h"
#include "wallet/requests/book_tables.h"

namespace pledger::wallet {

Result<std::vector<RequestState>> Book::latest_tries(Operation operation,
                                                     const std::string& ref) const {
  const auto sealed = find_sealed(operation, ref);
  PLEDGER_TRY(sealed);
  std::vector<RequestState> tries;
  if (*sealed) tries.push_back((*sealed)->state());
  const Operation refs = catalogue_.refs_of(operation);
  const auto end = unsealed_.upper_bound(Identity{refs, ref, UINT16_MAX});
  for (auto at = unsealed_.lower_bound(Identity{refs, ref, 0}); at != end; ++at)
    tries.push_back((*at)->state());
  std::ranges::stable_sort(tries, {}, [](const RequestState& one) { return one.request.round; });
  return tries;
}

std::vector<SharedRecord> Book::pending_like(const Request& request) const {
  std::vector<SharedRecord> found;
  if (pending_.empty()) return found;
  const std::string plain = notes::plain_ref(request.ref);
  const notes::Forms forms = notes::forms_of(plain);
  const auto compare = [&](const SharedRecord& half) {
    if (!half || !catalogue_.may_be_one(request, half->request())) return;
    const SharedRecord whole = half->first.expired() ? half : half->first.lock();
    if (whole->is_decided() || whole->state().is_held || whole->saved.ruling) return;
    const std::string other = notes::plain_ref(half->request().ref);
    if (other != plain && forms.is_like(notes::forms_of(other)) &&
        !is_stated_different(store_, half->request()).value_or(false)) {
      found.push_back(whole);
    }
  };
  if (const auto refs = index_.refs_like(request)) {
    for (const std::string& ref : *refs) compare(find_unsealed(request.operation, ref));
  } else {
    std::ranges::for_each(unsealed_, compare);
  }
  return found;
}

}  // namespace pledger::wallet
