#include "contracts/pledge/rules/invoice_set.h"

#include "crypto/hash.h"

namespace pledger::pledge {
namespace {

const SetRoot kPresent{{1}};
constexpr size_t kLowestKnown = 48;

SetRoot join(const SetRoot& left, const SetRoot& right) {
  if (left == SetRoot{} && right == SetRoot{}) return {};
  return crypto::hash<SetRoot>("invoice set", left, right);
}

}  // namespace

Item item_of(const ledger::Nullifier& hash) {
  return decode<Item>(ByteView(hash.bytes).first(sizeof(Item))).value();
}

void InvoiceSet::insert(Item item) {
  items_.insert(item);
  for (size_t height = kLowestKnown; height < std::tuple_size_v<SetPath>; ++height) {
    known_.erase({height, item >> height});
  }
}

SetPath InvoiceSet::path_of(Item item) const {
  SetPath path;
  for (size_t height = 0; height < path.size(); ++height) {
    path[height] = subtree(height, (item >> height) ^ 1);
  }
  return path;
}

SetRoot InvoiceSet::subtree(size_t height, Item index) const {
  const auto first = items_.lower_bound(index << height);
  if (first == items_.end() || *first >> height != index) return {};
  if (height == 0) return kPresent;
  if (const auto known = known_.find({height, index}); known != known_.end()) return known->second;
  const SetRoot root = join(subtree(height - 1, 2 * index), subtree(height - 1, 2 * index + 1));
  if (height >= kLowestKnown) known_[{height, index}] = root;
  return root;
}

SetRoot root_from(const SetPath& path, Item item, bool is_present) {
  SetRoot node = is_present ? kPresent : SetRoot{};
  for (size_t height = 0; height < path.size(); ++height) {
    node = (item >> height & 1) != 0 ? join(path[height], node) : join(node, path[height]);
  }
  return node;
}

}  // namespace pledger::pledge
