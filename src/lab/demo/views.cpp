#include "demo/views.h"

#include <fmt/format.h>

#include "audit/seal_download.h"
#include "base/codec.h"
#include "base/files.h"

namespace pledger::demo {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

// A counterparty's wallet learns of a transfer from the next seal.
std::optional<json> await(const Clerks& clerks, const std::string& party, const std::string& target,
                          auto is_right) {
  for (int attempt = 0; attempt < 300; ++attempt) {
    const auto answer = clerks.get(party, target);
    if (answer && is_right(*answer)) return *answer;
    std::this_thread::sleep_for(100ms);
  }
  return std::nullopt;
}

Result<json> await_balances(const Clerks& clerks, const Expected& expected) {
  const auto balances = await(clerks, expected.party, "/v1/balances", [&](const json& shown) {
    return shown.at("limit") == expected.limit && shown.at("drawn") == expected.drawn;
  });
  if (balances) return *balances;
  return fail("wrong_balance", fmt::format("{} should have a limit of {} with {} drawn",
                                           expected.party, expected.limit, expected.drawn));
}

std::string glimpse(ByteView bytes) { return to_hex(bytes.first(4)) + ".."; }

std::string describe_row(const ledger::Seal& seal, size_t row) {
  const ledger::DetailRow& detail = seal.detail.rows[row];
  return fmt::format("{} {} {} {:>5}", glimpse(detail.nullifiers.front()),
                     glimpse(seal.scan.rows[row].leaf), glimpse(detail.own_box),
                     encoded_size(seal.scan.rows[row], detail, seal.evidence.records[row]));
}

Result<size_t> search_file(const std::filesystem::path& path,
                           const std::vector<std::string>& secrets) {
  const auto file = read_file(path);
  PLEDGER_TRY(file);
  for (const std::string& secret : secrets) {
    if (as_text(*file).find(secret) != std::string_view::npos) {
      return fail("leak", fmt::format("{} holds a private value", path.string()));
    }
  }
  return file->size();
}

}  // namespace

Result<> show_balances(const Clerks& clerks, const std::vector<Expected>& expected) {
  constexpr std::string_view kRow = "   {:<13} {:>14} {:>12} {:>14} {:>12}\n";
  fmt::print(kRow, "", "limit", "drawn", "available", "cash");
  for (const Expected& one : expected) {
    const auto balances = await_balances(clerks, one);
    PLEDGER_TRY(balances);
    fmt::print(kRow, one.party, balances->value("limit", ""), balances->value("drawn", ""),
               balances->value("available", ""), balances->value("cash", ""));
  }
  return {};
}

Result<std::string> show_payment(const Clerks& clerks, const std::string& party,
                                 const std::string& status) {
  const auto list = await(clerks, party, "/v1/payments?status=" + status,
                          [](const json& shown) { return !shown.at("payments").empty(); });
  if (!list) return fail("wrong_answer", fmt::format("{} should see a payment {}", party, status));
  const auto text = [&](const char* name) { return list->at("payments").at(0).value(name, ""); };
  fmt::print("   {} sees payment {}: {} for {} from {}, {}.\n", party, text("id"), text("amount"),
             text("ref"), text("from"), status);
  return text("id");
}

Result<> show_line(const Clerks& clerks, const std::string& bank, const std::string& borrower,
                   const std::string& paid_out) {
  const auto book = clerks.get(bank, "/v1/lines");
  PLEDGER_TRY(book);
  for (const json& line : book->at("lines")) {
    if (line.at("member") != borrower || line.at("paid_out") != paid_out) continue;
    fmt::print("   {} has paid out {} of the {} that it granted to {}.\n", bank, paid_out,
               line.value("limit", ""), borrower);
    return {};
  }
  return fail("wrong_balance", fmt::format("{} should have paid out {}", bank, paid_out));
}

Result<> show_ledger(const cluster::Cluster& cluster, std::vector<Committed> committed) {
  constexpr std::string_view kRow = "   {:<41} | {:>8} {}\n";
  const auto leader = cluster.leader();
  PLEDGER_TRY(leader);
  std::ranges::sort(committed, {}, &Committed::position);
  fmt::print(kRow, "only the party sees", "position", "nullifier  leaf       encrypted bytes");
  const auto read = [&, &layout = cluster.layout()](ledger::SealNumber number) {
    return audit::download_seals(layout.addresses().validators[leader->index],
                                 layout.validator_tls(), number)
        .and_then([](const auto& seals) { return ledger::read_seal(seals.front()); });
  };
  Result<ledger::Seal> seal = read(1);
  for (const Committed& one : committed) {
    while (seal && seal->header.end <= one.position) {
      seal = read(seal->header.number + 1);
    }
    PLEDGER_TRY(seal);
    const size_t row = one.position - (seal->header.end - seal->scan.rows.size());
    fmt::print(kRow, describe(one.order), one.position, describe_row(*seal, row));
  }
  return {};
}

Result<> search_for_leaks(const cluster::Layout& layout, const std::vector<Committed>& committed) {
  std::vector<std::string> secrets;
  for (const Committed& one : committed) {
    secrets.insert(secrets.end(), {one.order.ref, one.order.amount});
  }
  size_t bytes = 0;
  for (const cluster::Part part : layout.parts()) {
    if (part.kind == cluster::Kind::wallet) continue;
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(layout.folder_of(part))) {
      if (!entry.is_regular_file()) continue;
      PLEDGER_TRY(search_file(entry.path(), secrets).map([&](size_t size) { bytes += size; }));
    }
  }
  fmt::print(
      "   The validators and relays hold {} bytes. No reference or amount is spelled there.\n",
      bytes);
  return {};
}

}  // namespace pledger::demo
