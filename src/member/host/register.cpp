#include "host/register.h"

#include <fmt/format.h>

#include "base/clocks.h"
#include "crypto/random.h"
#include "group/fenced_storage.h"
#include "group/server/tenure.h"
#include "host/folder.h"
#include "service/api/recent_calls.h"
#include "service/folder/store_file.h"

namespace pledger::host {
namespace {

wallet::WriteBatch batch_of(const Register::Files& files) {
  wallet::WriteBatch batch;
  for (const auto& [name, content] : files)
    batch.tables[RegisterRows::kFiles][to_bytes(as_bytes(name))] = content;
  return batch;
}

Error in_hosts_words(const Error& error) {
  if (error.code == group::kStoreIsComing) return kStoreIsComing;
  if (error.code == group::kStoreIsOutOfReach) return kStoreIsOutOfReach;
  return error.code == group::kStoreIsLost ? kStoreIsLost : error;
}

}  // namespace

// A batch that its store cannot show is never answered. The host then closes that wallet.
class Register::Commits final : public wallet::Replication {
 public:
  Commits(group::Tenure& tenure, group::StoreId store, Loop& loop)
      : tenure_(tenure), store_(store), loop_(loop) {}

  void commit(std::shared_ptr<const wallet::WriteBatch> batch, Task done) override {
    auto commands = group::to_commands(tenure_.parts().key, store_, *batch, loop_.unix_time_ms());
    tenure_.post([&replica = tenure_.parts().replica, &loop = loop_, store = store_,
                  commands = std::move(commands), done = std::move(done)]() mutable {
      replica.commit(store, std::move(commands),
                     [&loop, done = std::move(done)](const Lent& shown) mutable {
                       if (shown) loop.post(std::move(done));
                     });
    });
  }

 private:
  group::Tenure& tenure_;
  const group::StoreId store_;
  Loop& loop_;
};

Register::Register(group::Tenure& tenure)
    : tenure_(tenure),
      key_(tenure.parts().key),
      last_entries_(tenure.parts().replica.applier().sides().last_entries()),
      is_vouched_for_(tenure.parts().is_vouched_for) {}

Result<> Register::load(wallet::Storage& storage) {
  auto rows = RegisterRows::load(storage);
  PLEDGER_TRY(rows);
  if (waits_->has_ended) return fail(service::lost_with_its_leader());
  std::map<group::StoreId, uint64_t> unplaced = last_entries_;
  for (const auto& [label, placement] : rows->stores) unplaced.erase(placement.store);
  for (const auto& [store, last] : unplaced) end_store(store);
  const std::scoped_lock lock(mutex_);
  rows_ = std::move(*rows);
  return {};
}

void Register::end() {
  const std::scoped_lock lock(waits_->mutex);
  waits_->has_ended = true;
  waits_->changed.notify_all();
}

std::optional<Bytes> Register::file(const std::string& name) const {
  const std::shared_lock lock(mutex_);
  const auto found = rows_.files.find(name);
  return found == rows_.files.end() ? std::nullopt : std::optional(found->second);
}

std::vector<std::string> Register::labels() const {
  const std::shared_lock lock(mutex_);
  std::vector<std::string> labels;
  for (const auto& [label, placement] : rows_.stores) {
    if (label != kOwnerOfMail) labels.push_back(label);
  }
  return labels;
}

std::optional<Placement> Register::placement_of(const std::string& label) const {
  const std::shared_lock lock(mutex_);
  const auto found = rows_.stores.find(label);
  return found == rows_.stores.end() ? std::nullopt : std::optional(found->second);
}

std::optional<std::string> Register::label_of(group::StoreId store) const {
  const std::shared_lock lock(mutex_);
  for (const auto& [label, placement] : rows_.stores) {
    if (placement.store == store) return label;
  }
  return std::nullopt;
}

uint64_t Register::last_entry_of(const std::string& label) const {
  const auto found = last_entries_.find(placement_of(label).value_or(Placement()).store);
  return found == last_entries_.end() ? 0 : found->second;
}

void Register::vouch() {
  if (!is_vouched_for_.exchange(true)) tenure_.post(tenure_.parts().vouch);
}

group::Commands Register::commands_for(const wallet::WriteBatch& batch) const {
  return group::to_commands(key_, batch, wall_clock_ms());
}

// The lock keeps the log's order the same as the memory's.
void Register::write_soon(const std::string& name, std::optional<Bytes> content) {
  const std::scoped_lock lock(mutex_);
  const auto found = rows_.files.find(name);
  if (found == rows_.files.end() ? !content : content == found->second) return;
  if (waits_->has_ended) return;
  tenure_.post([this, commands = commands_for(batch_of({{name, content}}))]() mutable {
    tenure_.parts().replica.commit(std::move(commands), [] {});
  });
  content ? void(rows_.files[name] = std::move(*content)) : void(rows_.files.erase(found));
}

std::unique_ptr<wallet::Replication> Register::replication_for(const std::string& label,
                                                               Loop& loop) {
  return std::make_unique<Commits>(tenure_, placement_of(label).value().store, loop);
}

Register::Lent Register::await(Callback<Callback<Lent>> start) {
  const auto answer = std::make_shared<std::optional<Lent>>();
  tenure_.post([waits = waits_, answer, start = std::move(start)]() mutable {
    start([waits, answer](Lent lent) {
      const std::scoped_lock lock(waits->mutex);
      *answer = std::move(lent);
      waits->changed.notify_all();
    });
  });
  std::unique_lock lock(waits_->mutex);
  waits_->changed.wait(lock, [&] { return answer->has_value() || waits_->has_ended; });
  if (!answer->has_value()) return fail(service::lost_with_its_leader());
  return std::exchange(*answer, std::nullopt)->map_error(in_hosts_words);
}

Register::Lent Register::commit(group::StoreId store, group::Commands commands) {
  return await([this, store, commands = std::move(commands)](Callback<Lent> done) mutable {
    tenure_.parts().replica.commit(store, std::move(commands), std::move(done));
  });
}

Result<> Register::write(const Files& files) { return change(files, nullptr, std::nullopt); }

Result<> Register::change(const Files& files, const std::string* label,
                          const std::optional<Placement>& placement) {
  wallet::WriteBatch batch = batch_of(files);
  if (label != nullptr) {
    batch.tables[RegisterRows::kStores][to_bytes(as_bytes(*label))] =
        placement ? std::optional(encode(*placement)) : std::nullopt;
  }
  PLEDGER_TRY(await([this, commands = commands_for(batch)](Callback<Lent> done) mutable {
    tenure_.parts().replica.commit(std::move(commands),
                                   [done = std::move(done)]() mutable { done(nullptr); });
  }));
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, content] : files)
    content ? void(rows_.files[name] = *content) : void(rows_.files.erase(name));
  if (label == nullptr) return {};
  if (const auto old = rows_.stores.extract(*label)) end_store(old.mapped().store);
  if (placement) rows_.stores[*label] = *placement;
  return {};
}

void Register::end_store(group::StoreId store) {
  tenure_.post([this, store] {
    tenure_.parts().replica.commit(store, group::to_end(store), [](const Lent&) {});
  });
}

Result<std::shared_ptr<wallet::Storage>> Register::borrow(const std::string& label) {
  return commit(placement_of(label).value().store, {}).map([this](auto storage) {
    return group::fenced(std::move(storage), {waits_, &waits_->has_ended});
  });
}

Result<> Register::import(const std::string& label, const Bytes& sealed_seed, const Fill& fill,
                          const Files& files) {
  const group::StoreId store = crypto::random<uint64_t>() | uint64_t{1} << 63;
  const Placement placement{store, label == kOwnerOfMail
                                       ? fmt::format("mail.{:016x}.db", store)
                                       : fmt::format("{}/{}.{:016x}/data/{}", kMembersFolder, label,
                                                     store, service::kStoreFile)};
  const auto pass_on = [&](const wallet::WriteBatch& batch) {
    return commit(store, group::to_commands(key_, store, batch, wall_clock_ms())).map([](auto) {});
  };
  const Result<> filled =
      commit(store, group::to_begin(key_, store, encode(StoreAddress{placement.file, sealed_seed})))
          .and_then([&](const auto&) { return fill(pass_on); });
  if (!filled) end_store(store);
  return filled.and_then([&] { return change(files, &label, placement); });
}

Result<> Register::remove(const std::string& label, const Files& files) {
  return change(files, &label, std::nullopt);
}

}  // namespace pledger::host
