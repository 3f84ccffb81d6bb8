#include "wallet/store/scratch_store.h"

#include "base/check.h"

namespace pledger::wallet {
namespace {

class RowsOf final : public Storage {
 public:
  explicit RowsOf(const Store& real) : real_(real) {}

  Result<std::optional<Bytes>> get(std::string_view table, ByteView key) override {
    return real_.get(table, Bytes(key.begin(), key.end()));
  }
  Result<std::vector<Row>> list(std::string_view table, ByteView prefix) override {
    return real_.list(table, Bytes(prefix.begin(), prefix.end()));
  }
  Result<std::vector<Row>> range(std::string_view table, const KeyRange& keys,
                                 size_t most) override {
    return real_.range(table, keys, most);
  }
  std::optional<Error> damage() const override { return real_.storage()->damage(); }

  Result<> apply(const WriteBatch& /*batch*/) override { return refusal(); }
  Result<> sync() override { return refusal(); }
  Result<> reencode_history(std::span<const HistoryRow> /*rows*/) override { return refusal(); }
  Result<> back_up(const std::filesystem::path& /*file*/) override { return refusal(); }
  Result<std::vector<Bytes>> keys(std::string_view /*table*/, ByteView /*first*/,
                                  size_t /*most*/) override {
    return refusal();
  }
  Result<std::vector<HistoryRow>> history(const HistoryQuery& /*query*/) override {
    return refusal();
  }

 private:
  static tl::unexpected<Error> refusal() { return fail("internal", "a scratch store has no disk"); }

  const Store& real_;
};

}  // namespace

ScratchStore::ScratchStore(Loop& loop, const Store& real)
    : store_(loop, *this, std::make_shared<RowsOf>(real)) {}

void ScratchStore::run(Task /*work*/) { PLEDGER_CHECK(!"a scratch store has outlived its task"); }

}  // namespace pledger::wallet
