// A receipt that a stranger is given. The input is a JSON merge patch of a true one, since a fuzzer
// would never guess a proof. Only the true one may be accepted.
#include "base/check.h"
#include "consortium/testing/test_ledger.h"
#include "disclosure/receipt.h"

namespace {

using namespace pledger;
using document::Json;

struct Books {
  Books() {
    const pool::LedgerRequest paid{pool::Operation::pay, "P-1", {250}, consortium::kAlder};
    ledger.commit(consortium::kMill, paid);
    const ledger::Position position = ledger.seals().back().header.end - 1;
    ledger.commit(consortium::kMill, {pool::Operation::draw, "P-1", {250}});
    receipt = make_receipt(locate({&position, 1}).value().front(), ledger.prover(),
                           viewing_key(ledger.key(consortium::kMill)), {paid})
                  .value();
  }

  Result<std::vector<disclosure::Located>> locate(std::span<const ledger::Position> one) const {
    const ledger::Position position = one.front();
    for (const ledger::Seal& seal : ledger.seals()) {
      if (position >= seal.header.end) continue;
      const size_t row = seal.scan.rows.size() - (seal.header.end - position);
      const pool::Rows rows{seal.scan.rows[row], seal.detail.rows[row]};
      return std::vector{
          disclosure::Located{position, rows, seal.header.unix_time_ms, ledger.state()}};
    }
    return fail("false_receipt", "past the end");
  }

  consortium::TestLedger ledger;
  Json receipt;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Books kBooks;
  Json document = kBooks.receipt;
  document.merge_patch(pledger::document::parse_untrusted(as_text(ByteView(data, size))));
  const Result<> checked =
      disclosure::check_receipt(std::bind_front(&Books::locate, &kBooks),
                                proof::MockVerifier(proof::CpuCost::zero()), document);
  PLEDGER_CHECK(checked.has_value() == (document.dump() == kBooks.receipt.dump()));
  return 0;
}
