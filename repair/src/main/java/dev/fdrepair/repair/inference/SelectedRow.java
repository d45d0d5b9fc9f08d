package dev.fdrepair.repair.inference;

import dev.fdrepair.repair.count.GroupRows;
import java.util.List;

/** A row that a sweep examines, with the violating groups for which it was selected. */
record SelectedRow(int row, List<GroupRows> groups) {}
