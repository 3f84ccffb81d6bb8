#include "wallet/requests/book.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"
#include "wallet/requests/book_tables.h"
#include "wallet/store/memory_storage.h"
#include "wallet/testing/old_draws.h"
#include "wallet/upgrade/old_references.h"
#include "wallet/upgrade/old_rows.h"
#include "wallet/upgrade/tables.h"

namespace pledger::wallet {
namespace {

class References : public ::testing::Test {
 protected:
  std::string holder_of(const std::string& ref) {
    const SharedRecord record = book.find({}, ref).value();
    return record ? record->request().ref : "none";
  }

  void upgrade() {
    ASSERT_TRUE(upgrade_tables(store));
    ASSERT_TRUE(OldReferences(store, book).start());
  }

  testing::VirtualLoop loop;
  std::shared_ptr<Storage> storage = std::make_shared<MemoryStorage>();
  Store store{loop, loop, storage};
  Catalogue catalogue{{}};
  Book book{loop, store, catalogue, [](const SharedRecord&) {}, {}};
};

TEST_F(References, ThoseInAReleasedStoreAreFoundByAnyOther) {
  for (const std::string ref : {"'007", "A-1\u20132", "B-1", "B\u20101"}) {
    store.put("answers", encode(Operation{}, ref),
              encode(version1::RequestState{.request = {.ref = ref}}));
  }
  store.append(old_draws(1).history.front());
  store.put("wallet_format", {0}, {1});
  loop.run_for(2 * Store::kLinger);
  ASSERT_TRUE(rewrite_old_rows(*storage));
  upgrade();

  for (const char* ref : {"'007", "007", "=\"007\""}) EXPECT_EQ(holder_of(ref), "'007");
  EXPECT_EQ(holder_of("A\u20101-2"), "A-1\u20132");
  for (const char* ref : {"B-1", "B\u20101"}) EXPECT_EQ(holder_of(ref), ref);
  EXPECT_EQ(holder_of("7"), "none");
}

TEST_F(References, AStoreThatKeptNoIndexGetsOneFromItsAnswers) {
  store.put("answers", encode(Operation{}, std::string("INV 17")),
            encode_versioned(kAnswerVersion, RequestState{{.ref = "INV 17"}}));
  store.put("wallet_format", {0}, {3});
  loop.run_for(2 * Store::kLinger);
  upgrade();
  EXPECT_EQ(book.index().refs_like({.ref = "INV-17"}).value(), std::vector<std::string>{"INV 17"});
}

TEST_F(References, ThoseReadFromTheLedgerAfterARestoreAreFoundToo) {
  book.archive({.request = {.ref = "'007"}}, {.position = 1, .unix_time_ms = 1});
  EXPECT_EQ(holder_of("007"), "'007");
}

}  // namespace
}  // namespace pledger::wallet
