// The pieces that no job is spending: those in sealed notes, and those that running jobs will make.
#pragma once

#include "contracts/pool/wallet/plan/shelf.h"

namespace pledger::wallet::plan {

inline constexpr int64_t kDustShare = 100;  // Dust is under a hundredth of its side.

// A piece that is off its shelf for the moment.
struct Claim {
  Side side{};
  bool sealed = true;
  Shelf::Item item;

  Piece piece() const { return {item.id, balances_on(side, item.value)}; }
};
using Claims = std::vector<Claim>;

class Stock {
 public:
  void add(const Piece& piece);
  // The piece must be there, and not held.
  void remove(const Piece& piece);
  // The same for the pieces of a job's outputs.
  void expect(const Job& job);
  void stop_expecting(const Job& job);

  Shelf& sealed(Side side) { return sealed_[side]; }
  Shelf& coming(Side side) { return coming_[side]; }
  // Sealed and coming together, apart from those that are held.
  Amount value(Side side) const { return sealed_[side].total() + coming_[side].total(); }
  size_t count(Side side) const { return sealed_[side].size() + coming_[side].size(); }

  // Takes the largest pieces that help, sealed or coming and of any side, until they cover `need`.
  // Takes nothing if all of them would not.
  Claims gather(const Balances& need);
  // A piece of exactly this value, sealed by choice.
  std::optional<Claim> take_worth(Side side, Amount value);
  void put_back(const Claims& claims);

  // Keeps pieces for a request that must wait, so that later ones cannot starve it.
  void hold(const Claim& claim) { held_.push_back(claim); }
  void release_holds();

  // Pieces on several sides, which only other software makes. They must be cut before use.
  bool has_mixtures() const { return !mixtures_.empty(); }
  std::vector<Piece> take_mixtures(size_t most);

 private:
  Shelf& shelf(Side side, bool sealed) { return sealed ? sealed_[side] : coming_[side]; }
  std::optional<Claim> largest_helper(const Balances& have, const Balances& need);

  BySide<Shelf> sealed_;
  BySide<Shelf> coming_;
  Claims held_;
  std::vector<Piece> mixtures_;
};

}  // namespace pledger::wallet::plan
