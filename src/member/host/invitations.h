// The firms that the operator has invited, and how far each has got.
#pragma once

#include <mutex>

#include "base/latest.h"
#include "host/folder.h"

namespace pledger::host {

struct Invitation {
  std::string name;  // Under which the banks will admit the firm.
  std::string link_secret;
  uint64_t expires_ms = 0;
  // A link has been used once the firm has a wallet.
  bool has_proved_sheet = false;
  bool is_confirmed = false;
};

// Thread-safe.
class Invitations {
 public:
  using ByLabel = std::map<std::string, Invitation>;

  Invitations(const Config& config, const notes::Seed& host_seed)
      : file_(config.common.data / kInvitationsFile, host_seed) {}

  Result<> load();
  std::shared_ptr<const ByLabel> all() const { return all_.get(); }
  std::optional<Invitation> find(const std::string& label) const;
  // Blocks until the change is durable. After an error nothing has changed.
  Result<> change(const std::function<Result<>(ByLabel&)>& change);
  const SealedFile& file() const { return file_; }

 private:
  SealedFile file_;
  std::mutex changing_;
  Latest<ByLabel> all_{ByLabel()};
};

}  // namespace pledger::host
