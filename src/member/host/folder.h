// A host's files. Its data folder and its backup folder have the same names at the top.
#pragma once

#include "base/files.h"
#include "host/config.h"
#include "notes/keys.h"
#include "service/clerks/repair.h"

namespace pledger::host {

inline constexpr const char* kConfigFile = "host.toml";
inline constexpr const char* kOperatorLoginFile = "operator.toml";
inline constexpr const char* kMailFile = "mail.db";
inline constexpr const char* kInvitationsFile = "invitations.sealed";
inline constexpr const char* kMembersFolder = "members";

// All that the host keeps is encrypted under keys from its own seed, which is no member's.
crypto::Key key_for(std::string_view purpose, const notes::Seed& host_seed);
Result<> write_sealed(const std::filesystem::path& file, const notes::Seed& host_seed,
                      ByteView content);
Result<Bytes> read_sealed(const std::filesystem::path& file, const notes::Seed& host_seed);

// Makes a host's folder. With `from_backups` it has the members of the backup folder, and returns
// a warning for each that is not whole. It may be run again until it has succeeded.
Result<std::vector<std::string>> create_folder(const std::filesystem::path& folder,
                                               const Config& config, bool from_backups);

// Writes kOperatorLoginFile with a new token, which a running host takes at once.
Result<> reset_operator(const std::filesystem::path& folder, const Config& config);
bool is_operators_token(const Config& config, std::string_view token);

// The labels that have a folder under `top`, which is the data or the backup folder.
Result<std::vector<std::string>> labels_in(const std::filesystem::path& top);

// One member's files. Every call blocks, and those that change the store need the wallet closed.
class MemberFolder {
 public:
  MemberFolder(const Config& config, const notes::Seed& host_seed, const std::string& label);

  std::filesystem::path data() const { return own_ / "data"; }       // As a lone wallet's.
  const std::filesystem::path& backups() const { return backups_; }  // Empty for none.
  bool exists() const;

  // Whole or not at all. `store` may name a backup's wallet.db.
  Result<> create(const notes::Seed& seed, const service::Repair& administrator,
                  const std::filesystem::path& store = {}) const;
  // Puts the newest whole backup in the store's place, or else an empty store, and returns whether
  // there was one. What it replaces is set aside.
  Result<bool> restore() const;
  // Moves the folder and its backups aside.
  Result<> remove() const;

  Result<notes::Seed> read_seed() const;
  Result<std::shared_ptr<wallet::Storage>> open_store(const notes::Seed& seed) const;
  uint64_t store_bytes() const;

  // Empty files. They are not synced, but the store's first sync makes `awake` durable.
  enum class Flag : uint8_t { awake, changed, backed_up };
  void set(Flag flag) const;
  void clear(Flag flag) const;
  std::optional<uint64_t> set_at_ms(Flag flag) const;

 private:
  std::filesystem::path file_of(Flag flag) const;
  Result<> fill(const std::filesystem::path& data, const notes::Seed& seed,
                const std::filesystem::path& store, const service::Repair* repair) const;
  Result<> install(const notes::Seed& seed, const std::filesystem::path& store,
                   const service::Repair* repair) const;

  notes::Seed host_seed_;
  std::filesystem::path own_;
  std::filesystem::path backups_;
};

}  // namespace pledger::host
