#include "wallet/store/checkpoint_check.h"

#include <fcntl.h>

#include "wallet/store/patient_open.h"

namespace pledger::wallet {

Result<> CheckpointCheck::watch(const std::filesystem::path& file, bool keeps_open) {
  path_ = file;
  if (!keeps_open) return {};
  return open_direct().map([this](int direct) { kept_open_.emplace(direct); });
}

ReadBack::Found CheckpointCheck::look_for_writes() {
  const ReadBack::Pieces pieces = written_.take();
  if (pieces.empty() || path_.empty()) return ReadBack::Found::all;
  if (kept_open_) return kept_open_->look_for(pieces);
  const Result<int> direct = open_direct();
  return direct ? ReadBack(*direct).look_for(pieces) : ReadBack::Found::unreadable;
}

Result<int> CheckpointCheck::open_direct() const {
  int direct = -1;
  open_patiently([&] { direct = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_DIRECT); });
  if (direct < 0 && errno != EINVAL) return fail("storage", "cannot read " + path_.string());
  return direct;
}

}  // namespace pledger::wallet
