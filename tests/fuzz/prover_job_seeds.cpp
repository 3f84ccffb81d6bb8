#include "base/files.h"
#include "consortium/testing/test_ledger.h"
#include "provers/job.h"

int main(int, char** arguments) {
  using namespace pledger;
  using namespace consortium;
  const std::filesystem::path folder = arguments[1];
  create_directories(folder);
  const TestLedger ledger;
  const auto write = [&](const char* name, const pool::LedgerRequest& request) {
    const pool::Unproved built =
        build(ledger.state(), ledger.key(kMill), ledger.plan(kMill, {{request}})).value();
    const provers::Job job{ledger.id(), built.statement, built.witness->encoded().value()};
    return write_file(folder / name, encode_versioned(provers::kJobVersion, job)).has_value();
  };
  return write("draw", {pool::Operation::draw, "D", {5}}) &&
                 write("pay", {pool::Operation::pay, "P", {5}, kAlder})
             ? 0
             : 1;
}
