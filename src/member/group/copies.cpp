#include "group/copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "crypto/random.h"
#include "store/checked_file.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPartBytes = 512 << 10;
constexpr Duration kAskAgain = 250ms;
constexpr Duration kLongestPart = 8s;  // The giver may be sending something else.
constexpr Duration kAskAnother = 5s;
constexpr Duration kKeepUnwanted = 2 * kAskAnother;
constexpr Duration kAfterFailedCopy = 10s;
// Besides a copy, the disk must have room for the log and the store to grow while it is given.
constexpr uint64_t kSpareBytes = 16 << 20;

Result<> check_room(Disk& disk) {
  const Result<uint64_t> size = disk.store_bytes();
  PLEDGER_TRY(size);
  const Result<uint64_t> free = disk.folder().free_bytes();
  PLEDGER_TRY(free);
  const uint64_t needed = *size + *size / 8 + kSpareBytes;
  if (*free >= needed) return {};
  return fail(store::kDiskFull,
              fmt::format("that takes {} MiB of free disk space, and there are {}", needed >> 20,
                          *free >> 20));
}

// A copy that was cut short leaves a draft, whose name starts with the copy's.
void remove_copy_to_give(store::FileSystem& folder) {
  const auto names = folder.list(kCopyToGive);
  if (!names) return;
  for (const std::string& name : *names) (void)folder.remove(name);
}

Result<uint64_t> write_copy(Disk& disk, wallet::Storage& storage) {
  remove_copy_to_give(disk.folder());
  PLEDGER_TRY(check_room(disk));
  const Result<> written = disk.write_copy(storage);
  if (!written) remove_copy_to_give(disk.folder());
  PLEDGER_TRY(written);
  return disk.folder().open(kCopyToGive, store::Open::read).and_then([](const auto& file) {
    return file->size();
  });
}

Result<> write_part(Disk& disk, const CopyPart& part) {
  const auto file =
      disk.folder().open(kCopyTaken, part.offset == 0 ? store::Open::create : store::Open::update);
  PLEDGER_TRY(file);
  PLEDGER_TRY((*file)->write(part.offset, part.bytes));
  PLEDGER_TRY((*file)->sync());
  return part.offset + part.bytes.size() == part.size ? disk.check_copy_taken() : Result<>{};
}

NodeId next_after(NodeId member, NodeId self) {
  const NodeId next = (member + 1) % kMembers;
  return next == self ? (next + 1) % kMembers : next;
}

}  // namespace

CopyGiver::CopyGiver(CopyPorts ports)
    : ports_(std::move(ports)), alarm_(ports_.loop, [this] { forget_if_unwanted(); }) {
  remove_copy();  // An earlier run may have been killed while it gave one.
}

bool CopyGiver::has_the_only_store() const {
  const auto is_recent = [this](const auto& ask) {
    return ports_.loop.now() < ask.second + kKeepUnwanted;
  };
  return std::ranges::count_if(asked_at_, is_recent) == kMembers - 1;
}

void CopyGiver::on_wanted(NodeId taker, const CopyWanted& wanted) {
  wanted_at_ = asked_at_[taker] = ports_.loop.now();
  if (is_making_ || wanted_at_ < paused_until_) return;
  if (!copy_ || copy_->reaches < wanted.needed) {
    const Applier& applier = ports_.applier;
    if (applier.applied().index >= wanted.needed && !applier.is_adopting() && !applier.is_damaged())
      make();
    return;
  }
  CopyPart part = *copy_;
  if (wanted.copy == part.copy && wanted.offset < part.size) part.offset = wanted.offset;
  offload(
      ports_.thread, ports_.loop,
      [&folder = ports_.disk.folder(), offset = part.offset, left = part.size - part.offset] {
        return store::read_range(folder, kCopyToGive, offset, std::min<uint64_t>(left, kPartBytes));
      },
      lifetime_.guard([this, taker, part](Result<Bytes> bytes) mutable {
        if (!bytes) return copy_.reset();
        part.bytes = std::move(*bytes);
        ports_.send(taker, std::move(part));
      }));
}

void CopyGiver::make() {
  is_making_ = true;
  copy_.reset();
  offload(
      ports_.thread, ports_.loop,
      [&disk = ports_.disk, storage = ports_.applier.storage()] {
        return write_copy(disk, *storage);
      },
      lifetime_.guard([this, reaches = ports_.applier.applied().index](Result<uint64_t> size) {
        is_making_ = false;
        wanted_at_ = ports_.loop.now();
        alarm_.ring_by(wanted_at_ + kKeepUnwanted);
        if (size) {
          copy_ = {crypto::random<uint64_t>(), reaches, *size};
        } else {
          paused_until_ = wanted_at_ + kAfterFailedCopy;
          spdlog::error("cannot copy the store for another member: {}", size.error().message);
        }
      }));
}

void CopyGiver::forget_if_unwanted() {
  if (is_making_) return;
  if (ports_.loop.now() < wanted_at_ + kKeepUnwanted) {
    return alarm_.ring_by(wanted_at_ + kKeepUnwanted);
  }
  remove_copy();
}

void CopyGiver::remove_copy() {
  copy_.reset();
  ports_.thread.run([&folder = ports_.disk.folder()] { remove_copy_to_give(folder); });
}

CopyTaker::CopyTaker(CopyPorts ports, NodeId self)
    : ports_(std::move(ports)),
      self_(self),
      giver_(next_after(self, self)),
      alarm_(ports_.loop, [this] { on_silence(); }) {}

void CopyTaker::need(order::Index index, std::optional<NodeId> leader) {
  const bool was_needed = is_needed();
  // A new leader may need less than the last one did. It may also be unable to give more until this
  // member helps it to commit.
  needed_ = index;
  if (was_needed || !is_needed()) return;
  spdlog::info("this member's store is too far behind, so it asks for a copy");
  turn_to(leader);
}

// The last leader may be dead, and only a member that gives a copy keeps the log that follows it.
// It asks in a later task, since a replica that is being opened has no links yet.
void CopyTaker::turn_to(std::optional<NodeId> leader) {
  if (leader && leader != self_) giver_ = *leader;
  heard_at_ = ports_.loop.now();
  ports_.loop.post(lifetime_.guard([this] { ask(); }));
}

void CopyTaker::ask() {
  if (!is_needed()) return;
  alarm_.ring_by(ports_.loop.now() + kAskAgain);
  if (is_writing_ || ports_.applier.is_adopting()) return;
  // With no log and no open store, only a leader can say which copy would do.
  if (least_reach() == 0) return;
  asked_at_ = ports_.loop.now();
  ports_.send(giver_, CopyWanted{least_reach(), copy_, offset_});
}

void CopyTaker::on_silence() {
  const Instant now = ports_.loop.now();
  if (now - heard_at_ >= kAskAnother) {
    giver_ = next_after(giver_, self_);
    heard_at_ = now;
  }
  now - heard_at_ >= kAskAgain ? ask() : alarm_.ring_by(heard_at_ + kAskAgain);
}

void CopyTaker::receiving_from(NodeId peer) {
  if (peer == giver_ && ports_.loop.now() < asked_at_ + kLongestPart) heard_at_ = ports_.loop.now();
}

void CopyTaker::on_part(NodeId giver, CopyPart part) {
  const uint64_t expected = part.copy == copy_ ? offset_ : 0;
  if (giver != giver_ || part.offset != expected || part.reaches < least_reach() || !is_needed() ||
      is_writing_ || ports_.applier.is_adopting()) {
    return;
  }
  heard_at_ = ports_.loop.now();
  is_writing_ = true;
  copy_ = part.copy;
  const uint64_t end = part.offset + part.bytes.size();
  auto on_written = [this, end, size = part.size, reaches = part.reaches](const Result<>& written) {
    is_writing_ = false;
    offset_ = written && end < size ? end : 0;
    if (!written) return spdlog::error("cannot save a copy: {}", written.error().message);
    heard_at_ = ports_.loop.now();
    Applier& applier = ports_.applier;
    const bool is_better =
        applier.is_damaged() ? reaches >= applier.applied().index : reaches > applier.received();
    if (end == size && is_better) applier.adopt_copy();
    ask();
  };
  offload(
      ports_.thread, ports_.loop,
      [&disk = ports_.disk, part = std::move(part)] { return write_part(disk, part); },
      lifetime_.guard(on_written));
}

}  // namespace pledger::group
