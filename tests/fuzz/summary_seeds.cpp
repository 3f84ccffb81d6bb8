// Writes a true summary, and a true reply to a Fetch, into a folder.
#include "base/check.h"
#include "base/files.h"
#include "ledger/sample.h"
#include "ledger/summary.h"
#include "protocol/fetch.h"

int main(int argc, char** argv) {
  using namespace pledger;
  PLEDGER_CHECK(argc == 2);
  const ledger::sample::Chain chain;
  const ledger::Sealed& genesis = chain.seals.front();
  const ledger::Summary summary = summary_of(
      genesis.header, read_packed_scan(genesis.header, genesis.files[0], nullptr).value(), 0);
  const protocol::Fetched fetched{
      .siblings = std::vector<ledger::TreeHash>(ledger::kTreeDepth),
      .row = whole_rows_of(ledger::read_seal(genesis.files).value()).value().front()};
  const std::filesystem::path folder = argv[1];
  std::filesystem::create_directories(folder);
  PLEDGER_CHECK(write_file(folder / "summary", encode_summary(summary)).has_value());
  PLEDGER_CHECK(
      write_file(folder / "base", encode(ledger::OutlineHash{}, ledger::Cover{0, 4, {{{2}}}}))
          .has_value());
  PLEDGER_CHECK(write_file(folder / "fetched", encode(fetched)).has_value());
}
