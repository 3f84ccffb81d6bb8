#include "wallet/requests/like_index.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "notes/likeness.h"
#include "notes/ref.h"
#include "testing/virtual_loop.h"
#include "wallet/requests/book_tables.h"
#include "wallet/store/memory_storage.h"
#include "wallet/upgrade/old_references.h"
#include "wallet/upgrade/tables.h"

namespace pledger::wallet::like_index_test {
namespace {

using ::testing::ElementsAre;

// Few parts and small numbers, so that many references are alike in one way or another.
std::string some_ref(std::mt19937& random) {
  const auto any = [&](std::initializer_list<const char*> parts) {
    return std::string(*(parts.begin() + (random() % parts.size())));
  };
  const auto number = [&] {
    return any({"417",
                "0417",
                "000417",
                "17",
                "017",
                "1",
                "11",
                "10",
                "0",
                "00",
                "420",
                "4",
                "4420",
                "2027",
                "20270417",
                "2027417",
                "111",
                "123456789012345678",
                "123456789012345000",
                "123456789012346000"});
  };
  std::string ref = any({"", "", "", "INV", "INV-", "A ", "SO-INV", "MÜ", "MU", "M", "发票", "??"});
  for (uint32_t count = 1 + (random() % 3); count > 0; --count) {
    ref += number();
    if (count > 1) ref += any({"-", "/", ".", ",", " ", "A", "年"});
  }
  return notes::normalise_ref(ref + any({"", "", "", "", "-A", "+", "\u2013B"})).value_or("X");
}

// Each has a prefix of its own, or a customer's number.
std::string long_historys_ref(std::mt19937& random) {
  const uint32_t number = 100 + (random() % 3'000);
  std::string code;
  while (code.size() < 5) code += char('A' + (random() % 26));
  const std::array refs{fmt::format("{}-{:06}", code, number),
                        fmt::format("{}-{}", 100 + (random() % 9'000), number),
                        fmt::format("SO{}-INV{}", 100'000 + (random() % 99'999), number),
                        fmt::format("{}-2027-{:04}", code, number), std::to_string(number)};
  return refs.at(random() % refs.size());
}

class CountingStorage final : public Storage {
 public:
  Result<> apply(const WriteBatch& batch) override { return rows_.apply(batch); }
  Result<> sync() override { return rows_.sync(); }
  Result<> reencode_history(std::span<const HistoryRow> rows) override {
    return rows_.reencode_history(rows);
  }
  Result<std::optional<Bytes>> get(std::string_view table, ByteView key) override {
    return counted().get(table, key);
  }
  Result<std::vector<Row>> list(std::string_view table, ByteView prefix) override {
    return counted().list(table, prefix);
  }
  Result<std::vector<Bytes>> keys(std::string_view table, ByteView first, size_t most) override {
    return counted().keys(table, first, most);
  }
  Result<std::vector<Row>> range(std::string_view table, const KeyRange& keys,
                                 size_t most) override {
    return counted().range(table, keys, most);
  }
  Result<std::vector<HistoryRow>> history(const HistoryQuery& query) override {
    return counted().history(query);
  }
  Result<> back_up(const std::filesystem::path& file) override { return rows_.back_up(file); }
  std::optional<Error> damage() const override { return rows_.damage(); }

  size_t reads = 0;

 private:
  Storage& counted() {
    ++reads;
    return rows_;
  }

  MemoryStorage rows_;
};

class LikeIndexTest : public ::testing::Test {
 protected:
  struct Used {
    Request request;
    notes::Forms forms = notes::forms_of(notes::plain_ref(request.ref));
  };

  // Returns how many are alike.
  size_t expect_as_brute_force(const LikeIndex& index, const Used& asked) {
    std::set<std::string> alike;
    for (const auto& [other, forms] : used) {
      if (other.amount == asked.request.amount && other.ref != asked.request.ref &&
          asked.forms.is_like(forms)) {
        alike.insert(other.ref);
      }
    }
    storage->reads = 0;
    const auto found = index.refs_like(asked.request);
    EXPECT_LE(storage->reads, 1 + asked.forms.remains.size());
    if (found) {
      EXPECT_THAT(*found, ::testing::ElementsAreArray(alike)) << asked.request.ref;
    } else {
      EXPECT_EQ(found.error().code, "lookalike");
      EXPECT_GE(alike.size(), LikeIndex::kMostHits) << asked.request.ref;
    }
    return alike.size();
  }

  testing::VirtualLoop loop;
  std::shared_ptr<CountingStorage> storage = std::make_shared<CountingStorage>();
  Catalogue catalogue{{}};
  std::vector<Used> used;
};

TEST_F(LikeIndexTest, ItFindsJustTheReferencesThatAreAlike) {
  std::mt19937 random(1);
  Store store(loop, loop, storage);
  LikeIndex index(store, catalogue);
  while (used.size() < 1'500) {
    used.push_back({{.ref = some_ref(random), .amount = {int64_t(random() % 2)}}});
    index.add(used.back().request);
    if (used.size() == 1'000) loop.run_for(2 * Store::kLinger);  // The rest are not saved yet.
  }
  size_t pairs = 0;
  for (const Used& each : used) pairs += expect_as_brute_force(index, each);
  EXPECT_GT(pairs, 1'000);
}

TEST_F(LikeIndexTest, ALongHistoryOfRelease07IsIndexedAcrossCrashesAndSearchedInAFewReads) {
  std::mt19937 random(2);
  WriteBatch old{.tables = {{"wallet_format", {{Bytes{0}, Bytes{6}}}}}};
  for (auto& answers = old.tables["answers"]; used.size() < 100'000;) {
    const Request request{.ref = long_historys_ref(random), .amount = {int64_t(random() % 3)}};
    const Bytes answer = encode_versioned(kAnswerVersion, RequestState{request});
    if (answers.emplace(encode(request.operation, request.ref), answer).second)
      used.push_back({request});
  }
  ASSERT_TRUE(storage->apply_and_sync(old));

  size_t runs = 0;
  for (bool is_done = false; !is_done; ++runs) {
    Store store(loop, loop, storage);
    Book book(loop, store, catalogue, [](const SharedRecord&) {}, {});
    OldReferences references(store, book);
    ASSERT_TRUE(upgrade_tables(store));
    ASSERT_TRUE(references.start());
    // Each run ends with writes that are not saved.
    const auto is_over = [&] {
      EXPECT_LT(store.unsaved_bytes(), 1 << 20);
      return references.is_done() || store.writes() >= 100'000;
    };
    ASSERT_TRUE(loop.run_until(is_over, std::chrono::minutes(1)));
    is_done = references.is_done();
    if (is_done) loop.run_for(2 * Store::kLinger);
  }
  EXPECT_GT(runs, 2);

  Store store(loop, loop, storage);
  const LikeIndex index(store, catalogue);
  size_t pairs = expect_as_brute_force(index, {{.ref = "2027"}});
  for (int count = 0; count < 100; ++count)
    pairs += expect_as_brute_force(index, {{.ref = long_historys_ref(random)}});
  EXPECT_GT(pairs, 5'000);
}

TEST_F(LikeIndexTest, RandomCodesAreFoundWithOtherPunctuationOrAGuard) {
  Store store(loop, loop, storage);
  LikeIndex index(store, catalogue);
  const std::string code = "3F2504E0-4F89-41D3-9A0C-0305E82C3301";
  EXPECT_THAT(index.guarded_forms_of({}, code).value(), ElementsAre());
  index.add({.ref = "'" + code});
  EXPECT_THAT(index.refs_like({.ref = "3F2504E04F8941D39A0C0305E82C3301"}).value(),
              ElementsAre("'" + code));
  EXPECT_THAT(LikeIndex(store, catalogue).guarded_forms_of({}, code).value(),
              ElementsAre("'" + code));
  EXPECT_THAT(index.guarded_forms_of({}, code).value(), ElementsAre("'" + code));
}

}  // namespace
}  // namespace pledger::wallet::like_index_test
