#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace paceline {

// Throws Error with the cause that errno names: "<what>: Permission denied".
[[noreturn]] void ThrowErrno(const std::string& what);

// If it does not exist yet, and durably.
void MakePrivateFolder(const std::filesystem::path& folder);

std::filesystem::path RelativeIfBelow(const std::filesystem::path& path,
                                      const std::filesystem::path& folder);
// Stays the same through a rename, and differs in a copy.
std::string FolderIdentity(const std::filesystem::path& folder);

std::string ReadFile(const std::filesystem::path& file);
// Replaces the file, whole or not at all, durably. Only its owner can read it.
void WritePrivateFile(const std::filesystem::path& file, std::string_view contents);

}  // namespace paceline
