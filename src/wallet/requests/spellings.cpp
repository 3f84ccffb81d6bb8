#include "wallet/requests/spellings.h"

#include "notes/ref.h"

namespace pledger::wallet::spellings {
namespace {

constexpr std::string_view kTable = "spellings";  // By operation and plain reference.
constexpr size_t kKeysAtOnce = 10'000;

}  // namespace

void remember(Store& store, Operation operation, const std::string& ref) {
  const std::string plain = notes::plain_ref(ref);
  if (plain != ref) store.put(kTable, encode(operation, plain), encode(ref));
}

Result<> remember_all(Store& store, std::string_view table) {
  struct Key {
    Operation operation{};
    std::string ref;
  };
  for (Bytes first;;) {
    const auto keys = store.saved_keys(table, first, kKeysAtOnce);
    PLEDGER_TRY(keys);
    if (keys->empty()) return {};
    for (const Bytes& bytes : *keys) {
      const auto key = decode<Key>(bytes);
      PLEDGER_TRY(key);
      remember(store, key->operation, key->ref);
    }
    first = keys->back();
    first.push_back(0);
  }
}

Result<std::optional<std::string>> find(const Store& store, Operation operation,
                                        const std::string& plain) {
  return store.get_as<std::string>(kTable, encode(operation, plain));
}

}  // namespace pledger::wallet::spellings
