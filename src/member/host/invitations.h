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
  bool operator==(const Invitation&) const = default;
};

// A link only moves forward, and at last ends. So two copies of any age can be merged.
struct InvitationList {
  std::map<std::string, Invitation> by_label;
  std::set<std::string> ended_links;

  static Result<InvitationList> parse(ByteView content);
  Bytes to_bytes() const;
  // Of two links for one label, this keeps its own.
  void merge(const InvitationList& other);
  bool operator==(const InvitationList&) const = default;
};

// Thread-safe.
class Invitations {
 public:
  using ByLabel = std::map<std::string, Invitation>;

  Invitations(const DataFolder& data, const notes::Seed& host_seed)
      : file_(data.root() / kInvitationsFile, host_seed, data) {}

  Result<> load();
  std::shared_ptr<const InvitationList> list() const { return list_.get(); }
  std::shared_ptr<const ByLabel> all() const;
  std::optional<Invitation> find(const std::string& label) const;
  // Blocks until the change is durable. After an error nothing has changed.
  Result<> change(const std::function<Result<>(ByLabel&)>& change);
  Result<> merge(const InvitationList& other);  // Likewise.
  SealedFile& file() { return file_; }

 private:
  Result<> save(InvitationList changed);

  SealedFile file_;
  std::mutex changing_;
  Latest<InvitationList> list_{InvitationList()};
};

}  // namespace pledger::host
