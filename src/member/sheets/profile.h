// What clerks have stated and confirmed about the files of one layout. The number format and the
// encoding are no part of it, since two files with the same headings may differ in them.
#pragma once

#include <optional>
#include <span>

#include "sheets/form.h"

namespace pledger::sheets {

// What a question is about, in a form that is the same in each month's file.
enum class Topic : uint64_t {};
using Answers = std::map<Topic, std::string>;

struct Profile {
  std::vector<std::string> headings;  // As `headings_of_profile` gives them.
  std::string operation;              // That of every row, if the file did not give it.
  // A clerk confirmed that the operation holds for later files too.
  bool keeps_operation = false;
  // It was saved before profiles had operations, so one with any operation replaces it.
  bool is_inherited = false;
  Mapping mapping;
  Answers answers;
  bool operator==(const Profile&) const = default;
};

// The keys of the headings, without their order.
std::vector<std::string> headings_of_profile(std::vector<std::string> keys);

// The profile for these headings, or for all but a few of them, since exports gain columns.
// `operation` is what the clerk stated for every row, if anything.
std::optional<Profile> find_profile(std::span<const Profile> profiles,
                                    const std::vector<std::string>& keys,
                                    const std::string& operation);

}  // namespace pledger::sheets
