#include "group/fenced_storage.h"

namespace pledger::group {
namespace {

class FencedStorage final : public wallet::Storage {
 public:
  FencedStorage(std::shared_ptr<Storage> storage,
                std::shared_ptr<const std::atomic<bool>> has_ended)
      : storage_(std::move(storage)), has_ended_(std::move(has_ended)) {}

  Result<> apply(const wallet::WriteBatch&) override { return refusal(); }
  Result<> sync() override { return refusal(); }
  Result<> reencode_history(std::span<const wallet::HistoryRow>) override { return refusal(); }

  Result<std::optional<Bytes>> get(std::string_view table, ByteView key) override {
    return unless_ended(storage_->get(table, key));
  }
  Result<std::vector<wallet::Row>> list(std::string_view table, ByteView prefix) override {
    return unless_ended(storage_->list(table, prefix));
  }
  Result<std::vector<Bytes>> keys(std::string_view table, ByteView first, size_t most) override {
    return unless_ended(storage_->keys(table, first, most));
  }
  Result<std::vector<wallet::Row>> range(std::string_view table, const wallet::KeyRange& keys,
                                         size_t most) override {
    return unless_ended(storage_->range(table, keys, most));
  }
  Result<std::vector<wallet::HistoryRow>> history(const wallet::HistoryQuery& query) override {
    return unless_ended(storage_->history(query));
  }
  Result<> back_up(const std::filesystem::path& file) override {
    return unless_ended(storage_->back_up(file));
  }
  std::optional<Error> damage() const override { return storage_->damage(); }

 private:
  static Result<> refusal() { return fail("storage", "a group's store changes only by its log"); }

  template <class T>
  Result<T> unless_ended(Result<T> read) const {
    if (*has_ended_) return fail("catching_up", "this member of the group no longer leads");
    return read;
  }

  const std::shared_ptr<Storage> storage_;
  const std::shared_ptr<const std::atomic<bool>> has_ended_;
};

}  // namespace

std::shared_ptr<wallet::Storage> fenced(std::shared_ptr<wallet::Storage> storage,
                                        std::shared_ptr<const std::atomic<bool>> has_ended) {
  return std::make_shared<FencedStorage>(std::move(storage), std::move(has_ended));
}

}  // namespace pledger::group
