#include "sheets/layout.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMaxTitleRows = 50;
constexpr size_t kMaxHeadingsInMessage = 40;

// A file has its operations and amounts in two joint columns, or in a side for each operation.
bool is_a_side(const Column& column) { return !column.operation.empty(); }
bool is_joint(const Column& column) {
  return !is_a_side(column) && (column.holds == Holds::operation || column.holds == Holds::amount);
}
bool gives_operations(const Column& column) {
  return is_a_side(column) || column.holds == Holds::operation;
}

bool states_any(const Form& form, const Mapping& mapping, bool (*is_of_kind)(const Column&)) {
  return std::ranges::any_of(form.columns, [&](const Column& column) {
    return is_of_kind(column) && mapping.contains(column.option());
  });
}

std::optional<size_t> first_headed(const Layout& layout, const std::vector<std::string>& keys) {
  for (const std::string& key : keys) {
    const auto found = std::ranges::find(layout.keys, key);
    if (found != layout.keys.end()) return found - layout.keys.begin();
  }
  return std::nullopt;
}

std::optional<size_t> find_column(const Layout& layout, const Column& column) {
  const auto stated = layout.mapping.find(column.option());
  if (stated == layout.mapping.end()) return first_headed(layout, column.headings);
  // "Amount" and "Amount ($)" have one key, so the exact heading is looked for first.
  const auto exact = std::ranges::find(layout.headings, stated->second);
  if (exact != layout.headings.end()) return exact - layout.headings.begin();
  return first_headed(layout, {heading_key(stated->second)});
}

// Unless the clerk says so, it takes all the sides: a lone "Repayment" may well hold dates.
bool has_sides(const Layout& layout) {
  const Form& form = *layout.form;
  const auto has_all = [&](bool (*is_of_kind)(const Column&)) {
    return std::ranges::all_of(form.columns, [&](const Column& column) {
      return !is_of_kind(column) || find_column(layout, column);
    });
  };
  return states_any(form, layout.mapping, is_a_side) ||
         (std::ranges::any_of(form.columns, is_a_side) && has_all(is_a_side) &&
          !has_all(is_joint) && !states_any(form, layout.mapping, is_joint));
}

// The parts of a profile that nothing stated replaces or contradicts.
Profile still_standing(Profile known, const Layout& layout) {
  const Form& form = *layout.form;
  const Mapping& stated = layout.mapping;
  for (const Column& column : form.columns) {
    const std::string option = column.option();
    // What a currency or a title means depends on which amounts are read.
    if (column.holds == Holds::amount && stated.contains(option) &&
        known.mapping.contains(option) &&
        heading_key(stated.at(option)) != heading_key(known.mapping.at(option))) {
      known.answers.clear();
    }
    if ((gives_operations(column) && !layout.stated_operation.empty()) ||
        (is_a_side(column) && states_any(form, stated, is_joint)) ||
        (is_joint(column) && states_any(form, stated, is_a_side))) {
      known.mapping.erase(option);
    }
  }
  std::erase_if(known.mapping, [&](const auto& part) {
    return stated.contains(part.first) || std::ranges::any_of(stated, [&](const auto& other) {
             return heading_key(other.second) == heading_key(part.second);
           });
  });
  if (!known.operation.empty() && states_any(form, stated, gives_operations)) {
    return {.headings = known.headings, .mapping = known.mapping};
  }
  return known;
}

Layout layout_at(const Record& record, const Form& form, const ReadOptions& options) {
  const Verb* stated = Words(form, options.mapping).find(options.operation);
  Layout layout{.form = &form,
                .heading_row = record.row,
                .headings = record.cells,
                .mapping = options.mapping,
                .stated_operation = stated != nullptr ? stated->name : options.operation};
  std::ranges::transform(record.cells, std::back_inserter(layout.keys), heading_key);
  while (!layout.keys.empty() && layout.keys.back().empty()) layout.keys.pop_back();
  if (auto known = find_profile(options.heeded_profiles(), layout.keys, layout.stated_operation)) {
    layout.known = still_standing(std::move(*known), layout);
  }
  layout.mapping.insert(layout.known.mapping.begin(), layout.known.mapping.end());
  if (layout.known.keeps_operation) layout.stated_operation = layout.known.operation;
  if (layout.stated_operation.empty() && std::ranges::none_of(form.columns, gives_operations)) {
    layout.stated_operation = form.verbs.at(0).name;
  }
  layout.place_columns();
  return layout;
}

std::string headings_found(const Layout& layout) {
  std::vector<std::string> listed;
  for (const std::string& heading : layout.headings) {
    if (!heading.empty() && listed.size() < kMaxHeadingsInMessage)
      listed.push_back(in_quotes(heading));
  }
  if (listed.empty()) return "The file has no row of headings.";
  return fmt::format("The headings found are {}.", fmt::join(listed, ", "));
}

auto unclear(std::string why) { return fail("columns_unclear", std::move(why)); }

Result<> check_what_is_stated(const Layout& layout) {
  const Form& form = *layout.form;
  if (states_any(form, layout.mapping, is_a_side) && states_any(form, layout.mapping, is_joint)) {
    return unclear(
        "state either the operation and amount columns, or a column for each operation, but not "
        "both");
  }
  if (layout.stated_operation.empty()) return {};
  if (states_any(form, layout.mapping, gives_operations)) {
    return unclear("state either every row's operation, or the columns that give it, but not both");
  }
  if (Words(form, layout.mapping).find(layout.stated_operation) != nullptr) return {};
  return unclear(fmt::format("{} is not an operation, such as {}",
                             in_quotes(layout.stated_operation), form.verbs.at(0).name));
}

Result<> check_none_is_missing(const Layout& layout, std::string_view advice) {
  std::vector<std::string> missing;
  for (size_t index = 0; index < layout.places.size(); ++index) {
    const Column& column = layout.form->columns[index];
    if (layout.places[index]) continue;
    if (layout.mapping.contains(column.option())) {
      missing.push_back(in_quotes(layout.mapping.at(column.option())));
    } else if (layout.needs(column)) {
      missing.push_back(column.noun);
    }
  }
  if (missing.empty()) return {};
  return unclear(fmt::format("no column is headed {}. {} {}", fmt::join(missing, " or "),
                             headings_found(layout), advice));
}

}  // namespace

void Layout::place_columns() {
  const bool is_stated = !stated_operation.empty();
  const bool by_sides = !is_stated && has_sides(*this);
  const auto verb = std::ranges::find(form->verbs, stated_operation, &Verb::name);
  places.clear();
  amounts.clear();
  texts.clear();
  for (const Column& column : form->columns) {
    std::optional<size_t> place = find_column(*this, column);
    if (!place && column.holds == Holds::amount && verb != form->verbs.end() &&
        !mapping.contains(column.option())) {
      place = first_headed(*this, verb->amount_headings);
    }
    if ((by_sides ? is_joint(column) : is_a_side(column)) ||
        (is_stated && gives_operations(column))) {
      place.reset();
    }
    places.push_back(place);
    if (column.holds == Holds::reference) reference = place;
    if (column.holds == Holds::operation) operation = place;
    if (column.holds == Holds::amount && place) amounts[*place] = column.operation;
    if (column.holds == Holds::text) texts.push_back(place);
  }
}

bool Layout::needs(const Column& column) const {
  if (column.is_optional || is_a_side(column)) return false;
  if (is_joint(column) && (is_split() || states_any(*form, mapping, is_a_side))) return false;
  return column.holds != Holds::operation || stated_operation.empty();
}

bool Layout::is_complete() const {
  for (size_t index = 0; index < places.size(); ++index) {
    const Column& column = form->columns[index];
    if (!places[index] && (needs(column) || mapping.contains(column.option()))) return false;
  }
  return reference.has_value();
}

const std::string& Layout::key_of(size_t column) const {
  static const std::string kNone;
  return column < keys.size() ? keys[column] : kNone;
}

std::string Layout::name_of(size_t column) const {
  return key_of(column).empty() ? std::to_string(column + 1) : in_quotes(headings[column]);
}

// Headings are words, where a request has numbers too. A request may hold a known heading, as
// "USD", so one counts for no more than another word.
bool Layout::is_likelier_than(const Layout& other) const {
  const auto likeness = [](const Layout& layout) {
    const auto is_wordy = [](const std::string& cell) { return !cell.empty() && !has_digit(cell); };
    const auto words = std::ranges::count_if(layout.headings, is_wordy);
    const auto found = std::ranges::count_if(layout.places, [](auto at) { return at.has_value(); });
    return std::tuple(layout.is_complete(), words > 0,
                      words + found - std::ranges::count_if(layout.headings, has_digit));
  };
  return likeness(*this) > likeness(other);
}

Result<Layout> find_layout(const Records& records, const Form& form, const ReadOptions& options) {
  Layout best = layout_at({}, form, options);
  PLEDGER_TRY(records([&](const Record& record) {
    Layout candidate = layout_at(record, form, options);
    if (!record.misquoted && candidate.is_likelier_than(best)) best = std::move(candidate);
    return !best.is_complete() && record.row <= kMaxTitleRows;
  }));
  return best;
}

Result<> check(const Layout& layout, std::string_view advice) {
  PLEDGER_TRY(check_what_is_stated(layout));
  PLEDGER_TRY(check_none_is_missing(layout, advice));
  std::set<size_t> taken;
  for (size_t index = 0; index < layout.places.size(); ++index) {
    const Column& column = layout.form->columns[index];
    const std::optional<size_t> place = layout.places[index];
    if (!place) continue;
    const std::string& heading = layout.headings[*place];
    const auto stated = layout.mapping.find(column.option());
    const auto namesakes = stated != layout.mapping.end() && stated->second == heading
                               ? std::ranges::count(layout.headings, heading)
                               : std::ranges::count(layout.keys, heading_key(heading));
    if (namesakes > 1) {
      return unclear(fmt::format("two columns are headed {}: rename the one that is not the {}",
                                 in_quotes(heading), column.noun));
    }
    const bool is_name_as_reference = column.holds == Holds::text && place == layout.reference;
    if (!taken.insert(*place).second && !is_name_as_reference) {
      return unclear(
          fmt::format("the column {} cannot hold the {} as well", in_quotes(heading), column.noun));
    }
  }
  return {};
}

bool looks_like_headings(const Record& record, const Layout& layout) {
  const auto is_wordy = [&](std::optional<size_t> column) {
    return !column ||
           (!heading_key(record.cell(column)).empty() && !has_digit(record.cell(column)));
  };
  size_t known = 0;
  size_t words = 0;
  for (size_t at = 0; at < record.cells.size(); ++at) {
    const std::string key = heading_key(record.cells[at]);
    if (key.empty()) continue;
    // A row may give only the headings that have moved into a column of amounts, or out of one.
    const size_t was_at = std::ranges::find(layout.keys, key) - layout.keys.begin();
    const bool has_moved = was_at < layout.keys.size() && layout.key_of(at) != key;
    if (has_moved && (layout.holds_amounts(at) || layout.holds_amounts(was_at))) return true;
    words += is_dollars(key) ? 0 : 1;
    const auto has_it = [&](const Column& column) {
      return std::ranges::count(column.headings, key);
    };
    const bool is_read = was_at < layout.keys.size() && !layout.ignores(was_at);
    known += is_read || std::ranges::any_of(layout.form->columns, has_it) ? 1 : 0;
  }
  // In another language they are known only by having words wherever a request has a value.
  const auto wordy_amounts =
      std::ranges::count_if(layout.amounts, [&](const auto& at) { return is_wordy(at.first); });
  const bool is_partial = words >= 2 && is_blank(record.cell(layout.reference)) &&
                          std::ranges::none_of(record.cells, has_digit);
  const bool is_whole = is_wordy(layout.reference) && is_wordy(layout.operation) &&
                        wordy_amounts == std::ssize(layout.amounts);
  return known >= 2 || (wordy_amounts > 0 && (is_partial || is_whole));
}

}  // namespace pledger::sheets
