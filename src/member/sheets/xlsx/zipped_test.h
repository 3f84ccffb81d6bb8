// Makes an archive of parts by their names, for tests of workbooks.
#pragma once

#include <zip.h>

#include <map>
#include <string>

namespace pledger::sheets {

inline std::string zipped(const std::map<std::string, std::string>& parts) {
  zip_source_t* file = zip_source_buffer_create(nullptr, 0, 0, nullptr);
  zip_source_keep(file);
  zip_t* archive = zip_open_from_source(file, ZIP_TRUNCATE, nullptr);
  for (const auto& [name, text] : parts) {
    zip_file_add(archive, name.c_str(), zip_source_buffer(archive, text.data(), text.size(), 0), 0);
  }
  zip_close(archive);
  zip_stat_t stat{};
  zip_source_stat(file, &stat);
  std::string bytes(stat.size, '\0');
  zip_source_open(file);
  bytes.resize(zip_source_read(file, bytes.data(), bytes.size()));
  zip_source_close(file);
  zip_source_free(file);
  return bytes;
}

}  // namespace pledger::sheets
