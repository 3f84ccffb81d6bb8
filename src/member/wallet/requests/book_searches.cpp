// The look-ups that give several requests.
#include <algorithm>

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

Result<std::vector<std::string>> Book::refs_like(Operation operation,
                                                 const std::string& ref) const {
  using Next = Result<std::optional<std::string>>;
  const Operation refs = catalogue_.refs_of(operation);
  const auto among_unsealed = [&](const std::string& from) -> Next {
    const auto next = unsealed_.lower_bound(Identity{refs, from, 0});
    if (next == unsealed_.end() || catalogue_.refs_of((*next)->request().operation) != refs)
      return std::nullopt;
    return (*next)->request().ref;
  };
  // The keys are in the order of their lengths, and end with the reference.
  const auto among_sealed = [&](const std::string& from) -> Next {
    const auto rows = store_.range(
        kAnswersTable, {encode(refs, from), encode(refs, std::string(from.size(), '\xFF'))}, 1);
    PLEDGER_TRY(rows);
    if (rows->empty()) return std::nullopt;
    return std::string(as_text(ByteView(rows->front().key).last(from.size())));
  };
  return spellings_.like(operation, ref,
                         std::array<Spellings::Seek, 2>{among_unsealed, among_sealed});
}

}  // namespace pledger::wallet
