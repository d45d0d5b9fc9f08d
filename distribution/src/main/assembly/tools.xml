<?xml version="1.0" encoding="UTF-8"?>
<!-- What only some benchmarks need. It unpacks into the directory of the main tarball. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>tools</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <baseDirectory>fdrepair-${project.version}</baseDirectory>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <includes>
        <include>dev.fdrepair:fdrepair-testkit</include>
        <include>org.postgresql:postgresql</include>
      </includes>
    </dependencySet>
  </dependencySets>
</assembly>
