#include "wallet/requests/spellings.h"

#include "notes/ref.h"

namespace pledger::wallet::spellings {
namespace {

constexpr std::string_view kTable = "spellings";  // By operation and plain reference.

}  // namespace

void remember(Store& store, Operation operation, const std::string& ref) {
  const std::string plain = notes::plain_ref(ref);
  if (plain != ref) store.put(kTable, encode(operation, plain), encode(ref));
}

Result<std::optional<std::string>> find(const Store& store, Operation operation,
                                        const std::string& plain) {
  return store.get_as<std::string>(kTable, encode(operation, plain));
}

}  // namespace pledger::wallet::spellings
