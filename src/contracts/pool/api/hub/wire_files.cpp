#include "contracts/pool/api/hub/wire_files.h"

namespace pledger::hub {
namespace {

constexpr std::string_view kOrdersOfFilesTable = "hub_file_orders.1";
constexpr std::string_view kTextsOfFilesTable = "hub_file_texts.1";

// All tables share one B-tree, and a search decrypts the whole of each row that it passes. So one
// long row would slow every read near it: see journal/wire-orders.md.
void put_in_pieces(wallet::Store& store, std::string_view table, const WireFile& file,
                   ByteView value) {
  constexpr size_t kPieceBytes = 800;
  for (size_t at = 0; at < value.size(); at += kPieceBytes) {
    const ByteView piece = value.subspan(at, std::min(kPieceBytes, value.size() - at));
    store.put(table, wallet::ordered_key(file.number, __builtin_bswap64(at)), to_bytes(piece));
  }
}

template <class T>
Result<T> get_pieces(const wallet::Store& store, std::string_view table, const WireFile& file) {
  if (file.count == 0) return T();
  return store.list(table, wallet::ordered_key(file.number)).and_then([](const auto& rows) {
    Bytes whole;
    for (const wallet::Row& row : rows)
      whole.insert(whole.end(), row.value.begin(), row.value.end());
    return decode<T>(whole);
  });
}

}  // namespace

void save_contents(wallet::Store& store, const WireFile& file,
                   const std::vector<std::string>& orders, const std::string& xml) {
  put_in_pieces(store, kOrdersOfFilesTable, file, encode(orders));
  put_in_pieces(store, kTextsOfFilesTable, file, encode(xml));
}

Result<std::vector<std::string>> orders_in(const wallet::Store& store, const WireFile& file) {
  return get_pieces<std::vector<std::string>>(store, kOrdersOfFilesTable, file);
}

Result<std::string> xml_of(const wallet::Store& store, const WireFile& file) {
  return get_pieces<std::string>(store, kTextsOfFilesTable, file);
}

}  // namespace pledger::hub
