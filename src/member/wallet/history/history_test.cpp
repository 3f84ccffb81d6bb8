#include "wallet/history/history.h"

#include <gtest/gtest.h>

namespace pledger::wallet {
namespace {

std::vector<uint64_t> sequences_of(ledger::Format format, ledger::Position position, size_t lines) {
  ledger::SealHeader seal;
  seal.format = format;
  HistoryBuilder builder;
  std::vector<uint64_t> sequences;
  while (sequences.size() < lines) sequences.push_back(builder.add(seal, position, {}).sequence);
  return sequences;
}

TEST(History, SequencesFromBeforeTheSwitchStayAndLaterOnesAreAllHigher) {
  EXPECT_EQ(sequences_of(ledger::Format::v1, 3, 2), (std::vector<uint64_t>{24, 25}));
  const auto full = sequences_of(ledger::Format::v2, 4, ledger::kRequestKeysPerTx);
  EXPECT_GT(full.front(), sequences_of(ledger::Format::v1, 3, 8).back());
  EXPECT_LT(full.back(), sequences_of(ledger::Format::v2, 5, 1).front());
}

TEST(History, ASearchForOneOperationFindsNoOther) {
  constexpr uint32_t kOthers = kCommittedLabel | kRefusedLabel | kReceivedLabel | kRejectedLabel;
  for (int wanted = 0; wanted < 256; ++wanted) {
    const HistoryQuery query{.with_labels = label_of(static_cast<Operation>(wanted))};
    for (int stored = 0; stored < 256; ++stored) {
      ASSERT_EQ(query.accepts(label_of(static_cast<Operation>(stored)) | kOthers, ""),
                wanted == stored);
    }
  }
}

}  // namespace
}  // namespace pledger::wallet
